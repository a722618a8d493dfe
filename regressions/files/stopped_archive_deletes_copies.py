"""With no daemon, a directory is moved into an archive and copied back. The copies vanish.

Control: the daemon runs during the same operations.
"""
import shutil
import sys
import time

from harness import check_equal, read_tree, run_scenario, write_file

IS_CONTROL = sys.argv[1:] == ["control"]


def run_steps(cluster, author, colleague):
    for name in ("plan.dwg", "section.dwg"):
        write_file(author.root / "Current" / name, name.encode())
    write_file(author.root / "Issued/2027/index.txt", b"index")
    cluster.wait_for_sync()
    time.sleep(3)
    if not IS_CONTROL:
        author.stop_daemon()

    archive = author.root / "Issued/2027/Rev A"
    (author.root / "Current").rename(archive)
    time.sleep(5)
    shutil.copytree(archive, author.root / "Current")
    expected = read_tree(author.root)
    time.sleep(3)
    cluster.start_nodes()
    cluster.wait_for_sync()
    time.sleep(25)
    cluster.wait_for_sync()

    for device in cluster.devices:
        check_equal(f"tree of {device.name}", read_tree(device.root), expected)


run_scenario(run_steps)
