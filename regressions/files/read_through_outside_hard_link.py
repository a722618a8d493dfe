"""A .psd that its editor loads through a hard link outside the folder is saved without a conflict."""
import sys
import time

from harness import Cluster, Device, check_equal, read_file, run_scenario, write_file


def run_test(cluster: Cluster, author: Device, colleague: Device) -> None:
    document = author.root / "facade.psd"
    write_file(document, b"first")
    cluster.wait_for_sync()
    read_file(colleague.root / "facade.psd")
    write_file(colleague.root / "facade.psd", b"colleague's edit")
    cluster.wait_for_sync()
    time.sleep(2)

    link = author.root.parent / "outside.psd"
    link.hardlink_to(document)
    read_file(document if "control" in sys.argv else link)
    time.sleep(2)
    write_file(document, b"author's edit of that")
    cluster.wait_for_sync()
    check_equal("conflict count", len(author.list_conflict_paths()), 0)


run_scenario(run_test)
