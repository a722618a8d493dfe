"""A power loss after a successful wait empties no file on other devices (needs root and loop devices).

Promise: BR7, CO4, CO18 (only a user's change is published), CP2.
Steps: the laptop's home is on ext4. Its user extracts an archive over a synced directory with `tar`, which writes each file again with
the same bytes and modification time. One file has new bytes. `flette wait --until acknowledged` exits with 0. The laptop then loses
power: its file system is shut down without writing the page cache, and mounted again.
Expected: both devices have every file. Got: the rewritten files are empty on both devices; only the changed one is intact.
The control runs `sync` before the power loss.
"""
import fcntl
import struct

from faulty_disk import run_program
from harness import *

EXT4_IOC_SHUTDOWN, LOG_FLUSH = 0x8004587D, 1
is_control = bool({"control", "--control"} & set(sys.argv[1:]))


def cut_power(device, image):
    """Discards the unsynced file data of the home of `device`, which must be the mount point of `image`."""
    if not device.home.is_mount():
        raise RuntimeError(f"{device.home} is not a mount point")
    device.stop_daemon(signal.SIGKILL)
    descriptor = os.open(device.home, os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", LOG_FLUSH))
    os.close(descriptor)
    if not wait_until(lambda: subprocess.run(["umount", device.home], capture_output=True).returncode == 0, 30):
        raise RuntimeError(f"{device.home} is still busy after 30 s")
    run_program("mount", "-o", "loop", image, device.home)


def test_power_loss_after_extraction(cluster, laptop, colleague):
    image, archive = cluster.temporary_directory / "home.img", cluster.temporary_directory / "drawings.tar"
    source = cluster.temporary_directory / "source"
    laptop.stop_daemon()
    run_program("mkfs.ext4", "-q", "-J", "size=4", "-N", 2048, "-d", laptop.home, image, "2G")
    run_program("mount", "-o", "loop", image, laptop.home)
    try:
        cluster.start_nodes()
        for name in ("plan.dwg", "section.dwg", "notes.txt"):
            write_file(source / "Drawings" / name, name.encode() * 1000)
        for notes in (b"first delivery", b"the second delivery"):
            write_file(source / "Drawings" / "notes.txt", notes)
            run_program("tar", "-cf", archive, "-C", source, "Drawings")
            run_program("tar", "-xf", archive, "-C", laptop.root)
            if notes == b"first delivery":
                cluster.wait_for_sync(120)
                run_program("sync", "--file-system", laptop.home)
                time.sleep(3)
        if laptop.wait_for_state("acknowledged") != 0:
            raise RuntimeError("the extraction was not acknowledged within 60 s")
        if is_control:
            run_program("sync", "--file-system", laptop.home)
        cut_power(laptop, image)
        cluster.start_nodes()
        cluster.wait_for_sync(120)
        expected_sizes = {path: len(content) for path, content in read_tree(source).items()}
        for device in (laptop, colleague):
            sizes = {path: len(content) for path, content in read_tree(device.root).items()}
            check_equal(f"file sizes on {device.name}", sizes, expected_sizes)
    finally:
        cluster.run_command("cluster", "down", cluster.directory, check=False)
        subprocess.run(["umount", "--lazy", laptop.home])


run_scenario(test_power_loss_after_extraction)
