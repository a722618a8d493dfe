"""A lost index keeps an empty directory that was created offline under the old name of a renamed one."""
import shutil
import sys
import time

from harness import Cluster, Device, check_equal, read_tree, run_scenario, write_file

IS_CONTROL = "control" in sys.argv
CAPTURE_DELAY_SECONDS = 4


def run_test(cluster: Cluster, office: Device, laptop: Device) -> None:
    write_file(office.root / "Inbox/letter.txt", b"letter")
    cluster.wait_for_sync()

    laptop.run_command("pause")
    (laptop.root / "Inbox").rename(laptop.root / "Archive")
    time.sleep(CAPTURE_DELAY_SECONDS)
    (laptop.root / "Inbox").mkdir()
    time.sleep(CAPTURE_DELAY_SECONDS)
    laptop.stop_daemon()
    if not IS_CONTROL:
        shutil.rmtree(laptop.home / "state")
    cluster.start_nodes()
    laptop.run_command("resume")
    cluster.wait_for_sync()

    expected = {"Archive": "directory", "Archive/letter.txt": b"letter", "Inbox": "directory"}
    for device in cluster.devices:
        check_equal(f"entries on {device.name}", read_tree(device.root, include_directories=True), expected)


run_scenario(run_test)
