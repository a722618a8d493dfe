"""A lost index keeps the queued delete or rename of a file that also has a queued save."""
import shutil
import sys
import time

from harness import Cluster, Device, check_equal, read_tree, run_scenario, write_file

IS_CONTROL = "control" in sys.argv
CAPTURE_DELAY_SECONDS = 5


def run_test(cluster: Cluster, office: Device, laptop: Device) -> None:
    write_file(office.root / "obsolete.txt", b"obsolete")
    write_file(office.root / "draft.txt", b"draft")
    cluster.wait_for_sync()

    laptop.run_command("pause")
    write_file(laptop.root / "obsolete.txt", b"edited")
    (laptop.root / "draft.txt").rename(laptop.root / "final.txt")
    time.sleep(CAPTURE_DELAY_SECONDS)
    (laptop.root / "obsolete.txt").unlink()
    write_file(laptop.root / "final.txt", b"final")
    time.sleep(CAPTURE_DELAY_SECONDS)
    laptop.stop_daemon()
    if not IS_CONTROL:
        shutil.rmtree(laptop.home / "state")
    cluster.start_nodes()
    laptop.run_command("resume")
    cluster.wait_for_sync()

    for device in cluster.devices:
        check_equal(f"files on {device.name}", read_tree(device.root), {"final.txt": b"final"})


run_scenario(run_test)
