"""If a directory that was once renamed is replaced by one with the same files, these must stay at their paths.

Promise: CO4, CO18: only users change the tree. WC2: files in an owner-only directory stay private.
Steps: in each case, the laptop renames or moves Draft, and that syncs. Later it replaces that directory:
  bundle: by an edited copy, as in the save of a bundle. An unchanged file is in a subdirectory.
  merge: by another synced directory, into which it has moved the files.
  private: the same, after a move into an owner-only directory.
There is no fault and no second writer. With --control, the directory has its final path from the start.
Expected: both devices have the tree that the commands left. On the bug, files move to a revived Draft, also on the laptop.
"""
from harness import *

TARGET_AND_COMMAND_BY_CASE = {
    "bundle": ("Final", "cp -a Final Copy; echo v2 > Copy/plan.txt; mv Final Old; mv Copy Final; rm -r Old"),
    "merge": ("Final", "mv Final/* New; rmdir Final; mv New Final"),
    "private": ("Private/Draft", "mv Private/Draft/* New; rmdir Private/Draft; mv New Private/Draft"),
}


def test_replacement(cluster, laptop, desktop):
    is_control = "--control" in sys.argv
    for case_name, (target, _) in TARGET_AND_COMMAND_BY_CASE.items():
        directory = laptop.root / case_name
        (directory / "Private").mkdir(mode=0o700, parents=True)
        write_file(directory / "New/notes.txt", b"notes")
        for path in ("plan.txt", "Sheets/a.txt"):
            write_file(directory / (target if is_control else "Draft") / path, f"{case_name}/{path}".encode())
    cluster.wait_for_sync()
    if not is_control:
        for case_name, (target, _) in TARGET_AND_COMMAND_BY_CASE.items():
            (laptop.root / case_name / "Draft").rename(laptop.root / case_name / target)
        cluster.wait_for_sync()
    expected_trees = {}
    for case_name, (_, command) in TARGET_AND_COMMAND_BY_CASE.items():
        mirror = shutil.copytree(laptop.root / case_name, cluster.temporary_directory / case_name)
        for directory in (mirror, laptop.root / case_name):
            subprocess.run(["bash", "-ec", command], cwd=directory, check=True)
        expected_trees[case_name] = read_tree(mirror)
    cluster.wait_for_sync()
    time.sleep(3)
    cluster.wait_for_sync()
    for case_name, expected_tree in expected_trees.items():
        for device in cluster.devices:
            check_equal(f"tree of {case_name} on {device.name}", read_tree(device.root / case_name), expected_tree)


run_scenario(test_replacement)
