"""A deleted file stays in the history of its renamed directory, also if another directory reuses the old name and is renamed."""
import sys
import time

from harness import Cluster, Device, check_equal, read_tree, run_scenario, write_file

IS_CONTROL = "control" in sys.argv


def run_test(cluster: Cluster, desktop: Device) -> None:
    def publish_changes() -> None:
        time.sleep(1.5)
        cluster.wait_for_sync()

    write_file(desktop.root / "Current/deleted.txt", b"first project")
    write_file(desktop.root / "Current/plan.txt", b"first plan")
    publish_changes()
    time.sleep(1)
    restore_time = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    time.sleep(1)
    (desktop.root / "Current/deleted.txt").unlink()
    publish_changes()
    (desktop.root / "Current").rename(desktop.root / "First")
    publish_changes()
    second_directory = desktop.root / ("Next" if IS_CONTROL else "Current")
    write_file(second_directory / "site.txt", b"second project")
    publish_changes()
    second_directory.rename(desktop.root / "Second")
    publish_changes()

    for directory, is_expected in (("First", True), ("Second", False)):
        is_listed = any(version["path"] == "Current/deleted.txt" for version in desktop.list_versions(f"a/{directory}"))
        check_equal(f"deleted.txt is in the history of {directory}", is_listed, is_expected)
    desktop.run_command("restore", "a/First", "--at", restore_time)
    check_equal("files after the restore", list(read_tree(desktop.root)), ["First/deleted.txt", "First/plan.txt", "Second/site.txt"])


run_scenario(run_test, device_count=1)
