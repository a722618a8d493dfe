"""A subdirectory that is moved out of a just renamed directory is a directory rename: a concurrent delete and a new file follow it.

The control waits between the two renames, so that the daemon records them separately.
"""
import sys
import time

from harness import Cluster, Device, check_equal, read_tree, run_scenario, wait_until, write_file

CAPTURE_DELAY_SECONDS = 4
FOLLOW_UP_TIMEOUT_SECONDS = 40
is_control = "control" in sys.argv


def run_test(cluster: Cluster, office: Device, laptop: Device) -> None:
    for path in ("Draft/notes.txt", "Draft/Plans/kept.dwg", "Draft/Plans/deleted.dwg"):
        write_file(office.root / path, path.encode())
    cluster.wait_for_sync()
    time.sleep(CAPTURE_DELAY_SECONDS)

    laptop.run_command("pause")
    (laptop.root / "Draft").rename(laptop.root / "Final")
    time.sleep(CAPTURE_DELAY_SECONDS if is_control else 0.3)
    (laptop.root / "Final/Plans").rename(laptop.root / "Plans")
    time.sleep(CAPTURE_DELAY_SECONDS)
    (office.root / "Draft/Plans/deleted.dwg").unlink()
    write_file(office.root / "Draft/Plans/created.dwg", b"created")
    office.run_command("wait", "--until", "acknowledged", "--timeout", 60)
    laptop.run_command("resume")
    cluster.wait_for_sync()

    expected_paths = ["Final/notes.txt", "Plans/created.dwg", "Plans/kept.dwg"]
    wait_until(lambda: all(list(read_tree(device.root)) == expected_paths for device in cluster.devices), FOLLOW_UP_TIMEOUT_SECONDS)
    for device in cluster.devices:
        check_equal(f"files on {device.name}", list(read_tree(device.root)), expected_paths)


run_scenario(run_test)
