"""Excluded files follow the rename of their parent, also if a template is then copied to its old name."""
from harness import *

is_control = "control" in sys.argv[1:]


def run_archiving(cluster: Cluster, laptop: Device, desktop: Device) -> None:
    write_file(desktop.root / "Current" / "brief.txt", b"old project")
    write_file(desktop.root / "Current" / "Scans" / "site.e57", b"point cloud")
    cluster.wait_for_sync()
    laptop.run_command("folder", "selection", "add", "a", "--exclude", "Current/Scans")
    cluster.wait_for_sync()
    if not wait_until(lambda: not (laptop.root / "Current" / "Scans").exists()):
        raise RuntimeError("the excluded directory was not removed")
    laptop.stop_daemon()
    (laptop.root / "Current").rename(laptop.root / "Archive")
    time.sleep(3)
    write_file(laptop.root / "Current" / ("other.txt" if is_control else "brief.txt"), b"new project")
    cluster.start_nodes()
    cluster.wait_for_sync()
    scan_paths = [path for path in read_tree(desktop.root) if path.endswith(".e57")]
    check_equal("paths of the excluded file", scan_paths, ["Archive/Scans/site.e57"])


run_scenario(run_archiving)
