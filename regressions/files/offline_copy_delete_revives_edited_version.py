"""The offline delete of a conflict copy yields to a colleague who deletes the same copy and then edits the file.

The colleague deletes many copies at once. The returning device merges that large segment after the small one of the edits.
In the control the colleague deletes no copy.
"""
import sys
import time

from harness import Cluster, Device, check_equal, read_file, run_scenario, write_file

DIRECTORIES = [f"site{index}" for index in range(90)]
EDITED_DIRECTORIES = DIRECTORIES[::10]
CAPTURE_DELAY_SECONDS = 5
WITHDRAWAL_DELAY_SECONDS = 15
is_control = "control" in sys.argv


def write_plans(device: Device, directories: list[str], content: bytes) -> None:
    for directory in directories:
        write_file(device.root / directory / "plan.dwg", content)


def delete_copies_offline(device: Device, directories: list[str]) -> None:
    device.run_command("pause")
    for directory in directories:
        assert read_file(device.root / directory / "plan.dwg") == b"office"
        next((device.root / directory).glob("plan.conflict-*")).unlink()


def run_test(cluster: Cluster, office: Device, laptop: Device, tablet: Device) -> None:
    write_plans(office, DIRECTORIES, b"base")
    cluster.wait_for_sync()
    office.run_command("pause")
    write_plans(tablet, DIRECTORIES, b"tablet")
    tablet.run_command("wait", "--until", "acknowledged", "--timeout", 60)
    write_plans(office, DIRECTORIES, b"office")
    office.run_command("resume")
    cluster.wait_for_sync()

    delete_copies_offline(laptop, EDITED_DIRECTORIES)
    delete_copies_offline(office, [] if is_control else DIRECTORIES)
    time.sleep(CAPTURE_DELAY_SECONDS)
    office.run_command("resume")
    office.run_command("wait", "--until", "acknowledged", "--timeout", 60)
    write_plans(office, EDITED_DIRECTORIES, b"edited")
    office.run_command("wait", "--until", "acknowledged", "--timeout", 60)
    laptop.run_command("resume")
    cluster.wait_for_sync()
    time.sleep(WITHDRAWAL_DELAY_SECONDS)
    cluster.wait_for_sync()
    contents = {directory: sorted(map(read_file, (tablet.root / directory).iterdir())) for directory in EDITED_DIRECTORIES}
    check_equal("directories with another content than the edit", {key: value for key, value in contents.items() if value != [b"edited"]}, {})


run_scenario(run_test, device_count=3)
