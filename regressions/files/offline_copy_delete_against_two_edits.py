"""The offline delete of a conflict copy revives no version after both authors have edited their own.

In the control only the author of the kept version edits.
"""
import sys
import time

from harness import Cluster, Device, check_equal, read_file, read_tree, run_scenario, write_file

CAPTURE_DELAY_SECONDS = 4
WITHDRAWAL_DELAY_SECONDS = 12
is_control = "control" in sys.argv


def save_plan(device: Device, content: bytes) -> None:
    write_file(device.root / "plan.dwg", content)
    device.run_command("wait", "--until", "acknowledged", "--timeout", 60)


def run_test(cluster: Cluster, office: Device, laptop: Device, tablet: Device) -> None:
    save_plan(office, b"base")
    cluster.wait_for_sync()
    office.run_command("pause")
    save_plan(tablet, b"tablet 1")
    write_file(office.root / "plan.dwg", b"office 1")
    office.run_command("resume")
    cluster.wait_for_sync()

    laptop.run_command("pause")
    assert read_file(laptop.root / "plan.dwg") == b"office 1"
    next(laptop.root.glob("plan.conflict-*")).unlink()
    time.sleep(CAPTURE_DELAY_SECONDS)
    save_plan(office, b"office 2")
    if not is_control:
        save_plan(tablet, b"tablet 2")
    laptop.run_command("resume")
    cluster.wait_for_sync()
    time.sleep(WITHDRAWAL_DELAY_SECONDS)
    cluster.wait_for_sync()
    for device in cluster.devices:
        check_equal(f"versions on {device.name}", sorted(read_tree(device.root).values()), [b"office 2"] if is_control else [b"office 2", b"tablet 2"])


run_scenario(run_test, device_count=3)
