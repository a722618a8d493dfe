"""After `restore --remove-new` has undone a rename, a restore to the same time must change nothing."""
import os
import sys
from harness import *

IS_CONTROL = sys.argv[1:] == ["control"]


def test_restore_after_undone_rename(cluster, device):
    expected_tree = {"Plans/east.dwg": b"east", "Plans/west.dwg": b"west"}
    for path, content in expected_tree.items():
        write_file(device.root / path, content)
    cluster.wait_for_sync()
    time.sleep(1)
    restore_millis = int(time.time() * 1000)
    time.sleep(1)
    if IS_CONTROL:
        shutil.rmtree(device.root / "Plans")
    else:
        os.rename(device.root / "Plans", device.root / "Mistake")
    cluster.wait_for_sync()
    device.run_command("restore", "a", "--at", restore_millis, "--remove-new")
    cluster.wait_for_sync()
    check_equal("files after --remove-new", read_tree(device.root), expected_tree)

    device.run_command("restore", "a", "--at", restore_millis, "--missing-only")
    cluster.wait_for_sync()

    check_equal("files after --missing-only", read_tree(device.root), expected_tree)


run_scenario(test_restore_after_undone_rename, device_count=1)
