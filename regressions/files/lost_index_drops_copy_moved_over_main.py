"""A lost index keeps a queued resolution that was made by renaming the conflict copy over the main file."""
from harness import *

IS_CONTROL = sys.argv[1:] == ["control"]


def test_resolution(cluster, office, laptop):
    write_file(office.root / "plan.dwg", b"base")
    cluster.wait_for_sync()
    laptop.run_command("pause")
    write_file(office.root / "plan.dwg", b"chosen")
    write_file(laptop.root / "plan.dwg", b"rejected")
    laptop.run_command("resume")
    cluster.wait_for_sync()
    laptop.run_command("pause")
    next(laptop.root.glob("*.conflict-*")).rename(laptop.root / "plan.dwg")
    time.sleep(8)
    laptop.stop_daemon()
    if not IS_CONTROL:
        for path in (laptop.home / "state").glob("folder-*"):
            path.unlink()
    cluster.start_nodes()
    laptop.run_command("resume")
    cluster.wait_for_sync()
    for device in cluster.devices:
        check_equal(f"files on {device.name}", read_tree(device.root), {"plan.dwg": b"chosen"})


run_scenario(test_resolution)
