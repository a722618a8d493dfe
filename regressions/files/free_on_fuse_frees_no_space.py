"""`flette free` returns the space that it reports, also on a local FUSE layer such as gocryptfs. Needs root, fuse3 and bindfs.

Promise: OD5, and docs/on-demand.md: use `flette free` to get the space back.
Steps: the laptop's working copy is on bindfs over a tmpfs of 400 MiB, with files on demand. It pins and frees a file of 60 MiB.
With --control, the working copy is on the tmpfs itself.
Expected: the disk has that space again, unless the command says otherwise. Repeating both commands retains no further copy.
"""
from harness import *
from mount_harness import move_to_small_disk

FILE_BYTES = 60 << 20


def test_free(cluster, laptop, desktop):
    with move_to_small_disk(laptop, has_fuse_layer="--control" not in sys.argv) as disk_directory:
        laptop.run_command("folder", "on-demand", "a")
        write_file(desktop.root / "scan.bin", bytes(FILE_BYTES))
        cluster.wait_for_sync()

        laptop.run_command("pin", "a/scan.bin")
        output = laptop.run_command("free", "a/scan.bin").stdout
        is_freed = wait_until(lambda: shutil.disk_usage(disk_directory).used < FILE_BYTES // 2)
        check_equal(f"the space is free after {output!r}", is_freed or "60.0 MiB" not in output, True)
        for _ in range(2):
            laptop.run_command("pin", "a/scan.bin")
            laptop.run_command("free", "a/scan.bin")
        check_equal("at most one copy is retained", len(list(disk_directory.glob("a/.flette/files/*/*.old"))) <= 1, True)


run_scenario(test_free)
