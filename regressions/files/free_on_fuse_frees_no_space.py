"""`flette free` returns the space that it reports, also on a local FUSE layer such as gocryptfs. Needs root, fuse3 and bindfs.

Promise: OD5, and docs/on-demand.md: use `flette free` to get the space back.
Steps: the laptop's working copy is on bindfs over a tmpfs of 400 MiB, with files on demand. It pins and frees a file of 60 MiB.
With --control, the working copy is on the tmpfs itself.
Expected: the disk has that space again, unless the command says otherwise.
"""
from harness import *

FILE_BYTES = 60 << 20


def test_free(cluster, laptop, desktop):
    disk_directory, layer_directory = cluster.temporary_directory / "disk", cluster.temporary_directory / "layer"
    with contextlib.ExitStack() as stack:
        disk_directory.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", disk_directory], check=True)
        stack.callback(subprocess.run, ["umount", "-l", disk_directory], check=False)
        if "--control" in sys.argv:
            layer_directory = disk_directory
        else:
            layer_directory.mkdir()
            subprocess.run(["bindfs", disk_directory, layer_directory], check=True)
            stack.callback(subprocess.run, ["fusermount3", "-u", "-z", layer_directory], check=False)
        laptop.stop_daemon()
        subprocess.run(["cp", "-a", laptop.root, layer_directory], check=True)
        config_file = laptop.home / "device.conf"
        config_file.write_text(config_file.read_text().replace("folders/a", str(layer_directory / "a")))
        cluster.start_nodes()
        laptop.run_command("folder", "on-demand", "a")
        write_file(desktop.root / "scan.bin", bytes(FILE_BYTES))
        cluster.wait_for_sync()

        laptop.run_command("pin", "a/scan.bin")
        output = laptop.run_command("free", "a/scan.bin").stdout
        is_freed = wait_until(lambda: shutil.disk_usage(disk_directory).used < FILE_BYTES // 2)
        check_equal(f"the space is free after {output!r}", is_freed or "60.0 MiB" not in output, True)


run_scenario(test_free)
