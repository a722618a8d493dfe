"""After a lost index, a queued save and a queued delete follow a colleague's rename of their directory."""
import shutil
import sys
import time

from harness import Cluster, Device, check_equal, read_tree, run_scenario, write_file

IS_CONTROL = "control" in sys.argv
CAPTURE_DELAY_SECONDS = 5


def run_test(cluster: Cluster, office: Device, laptop: Device) -> None:
    for path in ("Draft/plan.txt", "Draft/obsolete.txt", "Draft/site.txt"):
        write_file(office.root / path, path.encode())
    cluster.wait_for_sync()

    laptop.run_command("pause")
    write_file(laptop.root / "Draft/plan.txt", b"edited")
    (laptop.root / "Draft/obsolete.txt").unlink()
    (office.root / "Draft").rename(office.root / "Final")
    time.sleep(CAPTURE_DELAY_SECONDS)
    office.run_command("wait", "--until", "acknowledged")
    laptop.stop_daemon()
    if not IS_CONTROL:
        shutil.rmtree(laptop.home / "state")
    cluster.start_nodes()
    laptop.run_command("resume")
    cluster.wait_for_sync()

    expected_tree = {"Final/plan.txt": b"edited", "Final/site.txt": b"Draft/site.txt"}
    for device in cluster.devices:
        check_equal(f"files on {device.name}", read_tree(device.root), expected_tree)


run_scenario(run_test)
