"""The absent files of a directory follow it to the name of its former parent.

Promise: OD9 (renaming a directory moves all its files, also those that are not on this device).
Steps: Project/Issue has fetched.txt, which the laptop has, and absent.txt. In its working copy the laptop runs
`mv Project/Issue Staged; mv Project Old; mv Staged Project`.
Expected: both files are in Project.
Got: absent.txt is in Old/Issue on every device.
With --control both files are on the laptop. With --slow each rename is acknowledged before the next.
"""
from harness import *


def test_renames(cluster, laptop, desktop):
    laptop.run_command("folder", "on-demand", "a")
    for path in ("Project/notes.txt", "Project/Issue/fetched.txt", "Project/Issue/absent.txt"):
        write_file(desktop.root / path, path.encode())
    cluster.wait_for_sync()
    for name in ["notes.txt", "Issue/fetched.txt"] + (["Issue/absent.txt"] if "--control" in sys.argv else []):
        laptop.run_command("open", f"a/Project/{name}", "--no-launch")
    cluster.wait_for_sync()
    for source, target in (("Project/Issue", "Staged"), ("Project", "Old"), ("Staged", "Project")):
        (laptop.root / source).rename(laptop.root / target)
        if "--slow" in sys.argv:
            laptop.run_command("wait", "--until", "acknowledged")
    cluster.wait_for_sync()
    check_equal("paths on the desktop", list(read_tree(desktop.root)), ["Old/notes.txt", "Project/absent.txt", "Project/fetched.txt"])


run_scenario(test_renames)
