"""After `mv Current Archive; mkdir Current` offline, a lost index leaves a new file in the new Current."""
from harness import *

IS_CONTROL = sys.argv[1:] == ["control"]


def test_reused_directory(cluster, office, laptop):
    write_file(office.root / "Current/plan.dwg", b"old plan")
    cluster.wait_for_sync()
    laptop.run_command("pause")
    (laptop.root / "Current").rename(laptop.root / "Archive")
    time.sleep(5)
    write_file(laptop.root / "Current/plan.dwg", b"new plan")
    time.sleep(8)
    expected_tree = read_tree(laptop.root)
    laptop.stop_daemon()
    if not IS_CONTROL:
        for path in (laptop.home / "state").glob("folder-*"):
            path.unlink()
    cluster.start_nodes()
    laptop.run_command("resume")
    cluster.wait_for_sync()
    wait_until(lambda: read_tree(office.root) != expected_tree, 25)
    cluster.wait_for_sync()
    for device in cluster.devices:
        check_equal(f"files on {device.name}", read_tree(device.root), expected_tree)


run_scenario(test_reused_directory)
