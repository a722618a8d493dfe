"""A lost index keeps a queued rename over another file: the replaced file neither conflicts nor returns."""
import shutil
import sys
import time

from harness import Cluster, Device, check_equal, read_tree, run_scenario, write_file

IS_CONTROL = "control" in sys.argv
CAPTURE_DELAY_SECONDS = 5


def run_test(cluster: Cluster, office: Device, laptop: Device) -> None:
    for name in ("plan.txt", "plan-new.txt", "site.txt", "site-new.txt"):
        write_file(office.root / name, name.encode())
    cluster.wait_for_sync()

    laptop.run_command("pause")
    (laptop.root / "plan-new.txt").rename(laptop.root / "plan.txt")
    (laptop.root / "site.txt").unlink()
    time.sleep(CAPTURE_DELAY_SECONDS)
    (laptop.root / "site-new.txt").rename(laptop.root / "site.txt")
    time.sleep(CAPTURE_DELAY_SECONDS)
    laptop.stop_daemon()
    if not IS_CONTROL:
        shutil.rmtree(laptop.home / "state")
    cluster.start_nodes()
    laptop.run_command("resume")
    cluster.wait_for_sync()

    expected_tree = {"plan.txt": b"plan-new.txt", "site.txt": b"site-new.txt"}
    for device in cluster.devices:
        check_equal(f"files on {device.name}", read_tree(device.root), expected_tree)


run_scenario(run_test)
