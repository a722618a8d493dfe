"""On FUSE, a save through another machine's handle to a replaced file survives. Needs root, fuse3 and bindfs.

Promise: WC30.
Steps: the laptop's working copy is on bindfs. A handle that is opened below that layer stands for another machine's. A colleague
replaces the file, which exceeds the budget of the replaced files. After three polls of those files, the handle is written.
Expected: the colleague gets that save as a conflict.
"""
from harness import *
from mount_harness import move_to_small_disk

FILE_BYTES = 60 << 20
POLL_INTERVAL_SECONDS = 10


def test_save(cluster, laptop, desktop):
    with move_to_small_disk(laptop, has_fuse_layer=True) as disk_directory:
        write_file(desktop.root / "scan.bin", bytes(FILE_BYTES))
        cluster.wait_for_sync()
        with open(disk_directory / "a/scan.bin", "r+b") as file:
            write_file(desktop.root / "scan.bin", b"colleague")
            cluster.wait_for_sync()
            time.sleep(3 * POLL_INTERVAL_SECONDS)
            file.write(b"saved")
            file.truncate()
        cluster.wait_for_sync()
        check_equal("the colleague's files", sorted(read_tree(desktop.root).values()), [b"colleague", b"saved"])


run_scenario(test_save)
