"""Under an invalid ignore rule, directories are renamed and their old names are used again.

After the correction, the files of the new directories move into the renamed ones on every device.
The copies into other reused names make the device suspect a restore.
Control: the rules are valid throughout.
"""
import shutil
import sys
import time

from harness import check_equal, read_tree, run_scenario, write_file

IS_CONTROL = sys.argv[1:] == ["control"]
VALID_RULES = b"*.bak\n*.skb\n"
PROJECT_COUNT = 12


def run_steps(cluster, author, colleague):
    projects = [author.root / f"project{index}" for index in range(PROJECT_COUNT)]
    for project in projects:
        write_file(project / "Current/plan.dwg", project.name.encode())
    write_file(author.root / ".fletteignore", b"*.bak\n")
    cluster.wait_for_sync()
    write_file(author.root / ".fletteignore", VALID_RULES if IS_CONTROL else b"*.bak, *.skb\n")
    time.sleep(3)

    for project in projects:
        (project / "Current").rename(project / "Issued")
    time.sleep(3)
    for index, project in enumerate(projects):
        if index % 2:
            shutil.copytree(project / "Issued", project / "Current")
        else:
            write_file(project / "Current/draft.dwg", b"draft of " + project.name.encode())
        time.sleep(0.15)
    time.sleep(9)
    write_file(author.root / ".fletteignore", VALID_RULES)
    expected = set(read_tree(author.root).items())
    time.sleep(25)
    cluster.wait_for_sync()

    for device in cluster.devices:
        check_equal(f"differences on {device.name}", sorted(set(read_tree(device.root).items()) ^ expected), [])


run_scenario(run_steps)
