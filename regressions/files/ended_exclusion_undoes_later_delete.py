"""A delete that follows the end of an exclusion is published, also if the daemon is stopped meanwhile."""
import sys

from harness import Cluster, Device, check_equal, read_tree, run_scenario, write_file

IS_CONTROL = "control" in sys.argv


def run_test(cluster: Cluster, laptop: Device, desktop: Device) -> None:
    for name in ("kept.jpg", "deleted.jpg"):
        write_file(desktop.root / "Photos" / name, name.encode())
    cluster.wait_for_sync()
    laptop.stop_daemon()
    if not IS_CONTROL:
        laptop.run_command("folder", "selection", "add", "a", "--exclude", "Photos")
        laptop.run_command("folder", "selection", "remove", "a", "Photos")
    (laptop.root / "Photos/deleted.jpg").unlink()
    cluster.start_nodes()
    cluster.wait_for_sync()
    check_equal("files on the desktop", list(read_tree(desktop.root)), ["Photos/kept.jpg"])


run_scenario(run_test)
