"""A save on a disk that was unplugged and plugged in again is published (needs root and loop devices).

Promise: CP2 (`wait --until acknowledged` returns once all earlier changes are on 10 servers), CP6, CP16, BR5, WC8, WC34.
Steps: the working copy is on an external disk, and a terminal or file manager has one of its directories open. The disk is unplugged:
its file system shuts down and is unmounted lazily, as udisks does. It is mounted again 2 s later, as after a loose cable. The daemon
is stopped meanwhile, so that its poll of every 10 s does not fall into that gap. The user then edits a file and creates another.
Expected: the colleague gets both. Got: the new file is not published, `status` shows nothing queued, and `wait` exits with 0.
The control has no open directory on the disk.
"""
import fcntl
import struct

from faulty_disk import run_program
from harness import *

EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2
is_control = "control" in sys.argv[1:]


def plug_disk(image, mount_point):
    """Mounts `image` from a new block device, which is detached once it is unused."""
    device_path = run_program("losetup", "--find", "--show", image).strip()
    try:
        run_program("mount", device_path, mount_point)
    finally:
        run_program("losetup", "--detach", device_path)


def unplug_disk(mount_point):
    if not mount_point.is_mount():
        raise RuntimeError(f"{mount_point} is not a mount point")
    run_program("sync", "--file-system", mount_point)
    descriptor = os.open(mount_point, os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
    os.close(descriptor)
    run_program("umount", "--lazy", mount_point)


def test_save_after_replug(cluster, laptop, colleague):
    image, mount_point = cluster.temporary_directory / "disk.img", laptop.root.parent
    laptop.stop_daemon()
    run_program("mkfs.ext4", "-q", "-J", "size=4", "-N", 2048, "-d", mount_point, image, "2G")
    shutil.rmtree(mount_point)
    mount_point.mkdir()
    plug_disk(image, mount_point)
    try:
        cluster.start_nodes()
        write_file(colleague.root / "Draft" / "plan.dwg", b"plan")
        cluster.wait_for_sync(120)
        time.sleep(12)

        descriptor = None if is_control else os.open(laptop.root / "Draft", os.O_RDONLY)
        process_id = json.loads((laptop.home / "run" / "daemon.json").read_text())["process_id"]
        os.kill(process_id, signal.SIGSTOP)
        try:
            unplug_disk(mount_point)
            time.sleep(2)
            plug_disk(image, mount_point)
        finally:
            os.kill(process_id, signal.SIGCONT)
        time.sleep(5)
        expected = {"Draft/plan.dwg": b"edit", "notes.txt": b"notes"}
        for path, content in expected.items():
            write_file(laptop.root / path, content)
        wait_until(lambda: read_tree(colleague.root) == expected)
        print("status of the laptop:", laptop.get_status())
        check_equal("files of the colleague after 65 s", read_tree(colleague.root), expected)
        if laptop.wait_for_state("acknowledged") == 0 and colleague.wait_for_state("synced") == 0:
            check_equal("files of the colleague after both waits have succeeded", read_tree(colleague.root), expected)
        if descriptor is not None:
            os.close(descriptor)
    finally:
        cluster.run_command("cluster", "down", cluster.directory, check=False)
        subprocess.run(["umount", "--lazy", mount_point])


run_scenario(test_save_after_replug)
