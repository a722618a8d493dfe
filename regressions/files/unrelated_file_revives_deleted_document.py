"""Deleted documents must not return because an unrelated document of their type enters the folder.

Promise: docs/guarantees.md (only users change the tree); a deleted version does not return.
Steps: the laptop opens three .psd files, and receives newer versions that it does not open. While its daemon runs, its user
deletes them, and moves in another directory with one .psd file that is older than the daemon's start.
Expected: the three files are deleted on every device.
Got: all three return on every device, without a flag.
Control: the directory that is moved in has a .txt file instead.
"""
from harness import *

NEW_NAME = "logo.txt" if sys.argv[1:] == ["control"] else "logo.psd"
DOCUMENT_PATHS = [f"drafts/{index}.psd" for index in range(3)]
CAPTURE_DELAY_SECONDS = 3
DELETE_DELAY_SECONDS = 35


def test_delete(cluster, laptop, desktop):
    delivery = cluster.temporary_directory / "delivery"
    write_file(delivery / NEW_NAME, b"logo")
    laptop.stop_daemon()
    cluster.start_nodes()
    for version in ("first", "second"):
        for path in DOCUMENT_PATHS:
            read_file(laptop.root / path)
            write_file(desktop.root / path, f"{version} {path}".encode())
        cluster.wait_for_sync()
    for path in DOCUMENT_PATHS:
        (laptop.root / path).unlink()
    time.sleep(CAPTURE_DELAY_SECONDS)
    delivery.rename(laptop.root / "delivery")
    time.sleep(DELETE_DELAY_SECONDS)
    cluster.wait_for_sync()
    for device in (laptop, desktop):
        check_equal(f"files on {device.name}", read_tree(device.root), {f"delivery/{NEW_NAME}": b"logo"})


run_scenario(test_delete)
