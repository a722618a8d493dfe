"""The first save under a lock file conflicts with an unread file that a colleague has renamed to the document's name.

Promise: BR3, BR9.
Steps: the laptop's editor creates the lock file of a new `a.odt`, and has not saved it yet. The desktop renames its draft to that
name, within the directory or from another. The laptop installs the rename, no process reads the file, and the editor saves.
With --control, the desktop copies its draft to that name, and deletes the draft after the copy is synced.
Expected: the desktop has both contents.
Got: the laptop's save replaces the draft on both devices, with no conflict.
"""
from harness import *

SOURCES_BY_DIRECTORY = {"renamed": "renamed/draft.odt", "moved": "drafts/a.odt"}
LOCK_NAME = ".~lock.a.odt#"


def test_first_save(cluster, laptop, desktop):
    for directory, source in SOURCES_BY_DIRECTORY.items():
        (desktop.root / directory).mkdir()
        write_file(desktop.root / source, f"draft of {directory}".encode())
    cluster.wait_for_sync()
    for directory in SOURCES_BY_DIRECTORY:
        write_file(laptop.root / directory / LOCK_NAME, b"lock")
    time.sleep(3)
    for directory, source in SOURCES_BY_DIRECTORY.items():
        (shutil.copyfile if "--control" in sys.argv else os.rename)(desktop.root / source, desktop.root / directory / "a.odt")
    desktop.wait_for_state("acknowledged")
    for source in SOURCES_BY_DIRECTORY.values():
        (desktop.root / source).unlink(missing_ok=True)
    desktop.wait_for_state("acknowledged")
    laptop.wait_for_state("synced", 15)
    for directory in SOURCES_BY_DIRECTORY:
        write_file(laptop.root / directory / "a.odt", b"first save")
        (laptop.root / directory / LOCK_NAME).unlink()
    cluster.wait_for_sync()
    for directory in SOURCES_BY_DIRECTORY:
        check_equal(f"contents in {directory}", sorted(read_tree(desktop.root / directory).values()),
                    [f"draft of {directory}".encode(), b"first save"])


run_scenario(test_first_save)
