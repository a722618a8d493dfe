"""The first save of a new document conflicts with a colleague's file that arrived under its lock file.

Usage: new_file_under_lock_hides_conflict.py [--control]
Promise: BR3, WC27.
Steps: an editor on d001 opens the new document `minutes.odt`, so only its lock file exists. d000 creates `minutes.odt`, which arrives on d001,
where no process reads it. The editor saves and closes.
Expected: both versions, as a conflict.
Got: the save replaces the colleague's file on every device, with no conflict.
In the control the editor has also created an empty file.
"""
from harness import *

IS_CONTROL = "--control" in sys.argv[1:]


def test_first_save_under_lock(cluster, colleague, laptop):
    lock_path = laptop.root / ".~lock.minutes.odt#"
    write_file(lock_path, b"lock")
    if IS_CONTROL:
        write_file(laptop.root / "minutes.odt", b"")
    cluster.wait_for_sync()
    write_file(colleague.root / "minutes.odt", b"colleague")
    cluster.wait_for_sync()
    time.sleep(3)

    write_file(laptop.root / "minutes.odt", b"laptop")
    cluster.wait_for_sync()
    lock_path.unlink()
    time.sleep(3)
    cluster.wait_for_sync()
    for device in cluster.devices:
        check_equal(f"contents on {device.name}", sorted(read_tree(device.root).values()), [b"colleague", b"laptop"])
        check_equal(f"conflicts on {device.name}", device.list_conflict_paths(), ["minutes.odt"])


run_scenario(test_first_save_under_lock)
