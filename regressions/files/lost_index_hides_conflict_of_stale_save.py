"""A save of a document that was loaded before a colleague's version arrived is a conflict, also after a lost index."""
import shutil
import sys
import time

from harness import Cluster, Device, check_equal, read_tree, run_scenario, write_file

IS_CONTROL = "control" in sys.argv


def run_test(cluster: Cluster, office: Device, laptop: Device) -> None:
    write_file(office.root / "house.skp", b"first")
    cluster.wait_for_sync()
    (laptop.root / "house.skp").read_bytes()
    time.sleep(1)
    write_file(office.root / "house.skp", b"colleague")
    cluster.wait_for_sync()

    laptop.stop_daemon()
    write_file(laptop.root / "house.skp", b"stale save")
    if not IS_CONTROL:
        shutil.rmtree(laptop.home / "state")
    cluster.start_nodes()
    cluster.wait_for_sync()

    for device in cluster.devices:
        check_equal(f"contents on {device.name}", sorted(read_tree(device.root).values()), [b"colleague", b"stale save"])


run_scenario(run_test)
