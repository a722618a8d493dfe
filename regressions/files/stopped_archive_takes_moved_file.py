"""With no daemon, a directory is archived and created again. A file that is moved into the
new directory ends up in the archive.

Control: the daemon runs during the same operations.
"""
import sys
import time

from harness import check_equal, read_tree, run_scenario, write_file

IS_CONTROL = sys.argv[1:] == ["control"]


def run_steps(cluster, author, colleague):
    for name in ("plan.dwg", "section.dwg"):
        write_file(author.root / "Current" / name, name.encode())
    write_file(author.root / "Issued/index.txt", b"index")
    write_file(author.root / "survey.dwg", b"survey")
    cluster.wait_for_sync()
    time.sleep(3)
    if not IS_CONTROL:
        author.stop_daemon()

    archive = author.root / "Issued/Rev A"
    (author.root / "Current").rename(archive)
    time.sleep(5)
    (author.root / "Current").mkdir()
    (author.root / "survey.dwg").rename(author.root / "Current/survey.dwg")
    expected = read_tree(author.root)
    time.sleep(3)
    cluster.start_nodes()
    cluster.wait_for_sync()
    time.sleep(25)
    cluster.wait_for_sync()

    for device in cluster.devices:
        check_equal(f"tree of {device.name}", read_tree(device.root), expected)


run_scenario(run_steps)
