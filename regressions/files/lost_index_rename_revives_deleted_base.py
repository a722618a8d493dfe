"""After a lost index, a queued rename and save do not revive the version that a colleague has deleted."""
import shutil
import sys
import time

from harness import Cluster, Device, check_equal, read_tree, run_scenario, write_file

IS_CONTROL = "control" in sys.argv
CAPTURE_DELAY_SECONDS = 5


def run_test(cluster: Cluster, office: Device, laptop: Device) -> None:
    for path in ("draft.txt", "site.txt"):
        write_file(office.root / path, path.encode())
    cluster.wait_for_sync()

    laptop.run_command("pause")
    (laptop.root / "draft.txt").rename(laptop.root / "final.txt")
    time.sleep(CAPTURE_DELAY_SECONDS)
    write_file(laptop.root / "final.txt", b"edited")
    (office.root / "draft.txt").unlink()
    time.sleep(CAPTURE_DELAY_SECONDS)
    office.run_command("wait", "--until", "acknowledged")
    laptop.stop_daemon()
    if not IS_CONTROL:
        shutil.rmtree(laptop.home / "state")
    cluster.start_nodes()
    laptop.run_command("resume")
    cluster.wait_for_sync()

    expected_tree = {"final.txt": b"edited", "site.txt": b"site.txt"}
    for device in cluster.devices:
        check_equal(f"files on {device.name}", read_tree(device.root), expected_tree)


run_scenario(run_test)
