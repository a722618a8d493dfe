"""A closed save outside the selection keeps the old name of a directory that a colleague has renamed.

A link at the old name then appears as a conflict copy, and a rename of the remaining directory renames the new one.
Control: the saved file is of no lockless type.
"""
import os
import sys
import time

from harness import Cluster, Device, check_equal, read_tree, run_scenario, wait_until, write_file

FILE_NAME = "facade.png" if sys.argv[1:] == ["control"] else "facade.psd"


def run_test(cluster: Cluster, author: Device, colleague: Device) -> None:
    for project in ("Linked", "Renamed"):
        write_file(colleague.root / project / "Draft/Images/site.png", b"site")
        write_file(colleague.root / project / "Draft/plan.dwg", b"plan")
    cluster.wait_for_sync()
    author.run_command("folder", "selection", "add", "a",
                       "--exclude", "Linked/Draft/Images", "--exclude", "Renamed/Draft/Images")
    cluster.wait_for_sync()
    for project in ("Linked", "Renamed"):
        write_file(author.root / project / "Draft/Images" / FILE_NAME, b"facade")
    cluster.wait_for_sync()
    time.sleep(5)

    for project in ("Linked", "Renamed"):
        (colleague.root / project / "Draft").rename(colleague.root / project / "Final")
    time.sleep(4)
    (colleague.root / "Linked/Draft").symlink_to("Final")
    cluster.wait_for_sync()
    time.sleep(5)
    if (author.root / "Renamed/Draft").exists():
        (author.root / "Renamed/Draft").rename(author.root / "Renamed/Obsolete")
    cluster.wait_for_sync()
    time.sleep(5)

    check_equal("the colleague's files", list(read_tree(colleague.root / "Renamed")),
                [f"Final/Images/{FILE_NAME}", "Final/Images/site.png", "Final/plan.dwg"])
    check_equal("the link is installed", wait_until((author.root / "Linked/Draft").is_symlink), True)
    check_equal("the author's entries", sorted(os.listdir(author.root / "Linked")), ["Draft", "Final"])


run_scenario(run_test)
