"""A bad sector in a replaced or deleted file does not stop the later saves at its path (needs root and a loop device).

Promise: BR5, BR6, CP6, WC33. A save is published, or `status` lists its path as blocked.
Steps: one block each of the laptop's synced plan.dwg and site.dwg becomes unreadable. A colleague edits the first and deletes the
second, and the laptop installs both changes. Its user then saves both paths.
Expected: the colleague gets both saves. Got: they are never published, also after a restart; `status` has 0 queued and 0 blocked.
The control leaves the blocks readable.
"""
from faulty_disk import FaultyDisk
from harness import *

is_control = "control" in sys.argv[1:]
SAVED_FILES = {"plan.dwg": b"edit on the laptop", "site.dwg": b"new file on the laptop"}


def test_saves_after_unreadable_file(cluster, laptop, colleague):
    laptop.stop_daemon()
    with FaultyDisk(cluster, laptop.home) as disk:
        cluster.start_nodes()
        for name in SAVED_FILES:
            write_file(colleague.root / name, os.urandom(20_000))
        cluster.wait_for_sync(120)
        laptop.stop_daemon()
        for name in SAVED_FILES:
            disk.relocate_block(laptop.root / name, 1)
        cluster.start_nodes()
        cluster.wait_for_sync(120)
        if not is_control:
            disk.fail_relocated_blocks()

        write_file(colleague.root / "plan.dwg", b"edit of the colleague")
        (colleague.root / "site.dwg").unlink()
        if not wait_until(lambda: not (laptop.root / "site.dwg").exists() and (laptop.root / "plan.dwg").stat().st_size < 100):
            raise RuntimeError(f"the laptop has not installed the changes: {laptop.get_status()}")
        time.sleep(2)
        for name, content in SAVED_FILES.items():
            write_file(laptop.root / name, content)
        wait_until(lambda: read_tree(colleague.root) == SAVED_FILES)
        print("status of the laptop:", laptop.get_status())
        check_equal("files of the colleague", read_tree(colleague.root), SAVED_FILES)


run_scenario(test_saves_after_unreadable_file)
