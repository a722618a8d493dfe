"""A file that is replaced by a rename stays in its directory, which a colleague concurrently renames and creates again.

The control saves the same bytes in place and deletes the source.
"""
import sys
import time

from harness import Cluster, Device, check_equal, read_tree, run_scenario, wait_until, write_file

CAPTURE_DELAY_SECONDS = 4
FOLLOW_UP_TIMEOUT_SECONDS = 40
is_control = "control" in sys.argv


def run_test(cluster: Cluster, office: Device, laptop: Device) -> None:
    for path in ("Current/notes.txt", "Current/plan.dwg", "Current/revised.dwg", "Next/other.dwg"):
        write_file(office.root / path, path.encode())
    cluster.wait_for_sync()
    time.sleep(CAPTURE_DELAY_SECONDS)

    laptop.run_command("pause")
    if is_control:
        write_file(laptop.root / "Current/plan.dwg", b"Current/revised.dwg")
        (laptop.root / "Current/revised.dwg").unlink()
    else:
        (laptop.root / "Current/revised.dwg").replace(laptop.root / "Current/plan.dwg")
    (office.root / "Current").rename(office.root / "Issued")
    time.sleep(CAPTURE_DELAY_SECONDS)
    write_file(laptop.root / "Current/plan.dwg", b"edited revision")
    (office.root / "Next").rename(office.root / "Current")
    time.sleep(CAPTURE_DELAY_SECONDS)
    office.run_command("wait", "--until", "acknowledged", "--timeout", 60)
    laptop.run_command("resume")
    cluster.wait_for_sync()

    expected_paths = ["Current/other.dwg", "Issued/notes.txt", "Issued/plan.dwg"]
    wait_until(lambda: all(list(read_tree(device.root)) == expected_paths for device in cluster.devices), FOLLOW_UP_TIMEOUT_SECONDS)
    for device in cluster.devices:
        check_equal(f"files on {device.name}", list(read_tree(device.root)), expected_paths)


run_scenario(run_test)
