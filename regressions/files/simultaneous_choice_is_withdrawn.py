"""After opposite choices and an edit, the edit and the version that nobody removed remain, also if both devices reconnect at the same time."""
import json
import os
import signal
import sys
import time

from harness import Cluster, Device, check_equal, read_tree, run_scenario, write_file

ROUND_COUNT = 3
CAPTURE_DELAY_SECONDS = 3
is_control = "control" in sys.argv


def resume_simultaneously(cluster: Cluster, devices: list[Device]) -> None:
    process_ids = [json.loads(path.read_text())["process_id"] for path in cluster.directory.glob("servers/*/run/daemon.json")]
    try:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        for device in devices:
            device.run_command("resume")
        time.sleep(0.5)
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)


def run_test(cluster: Cluster, office: Device, laptop: Device, tablet: Device) -> None:
    directories = [f"round{index}" for index in range(ROUND_COUNT)]
    for directory in directories:
        write_file(office.root / directory / "plan.dwg", b"base")
    cluster.wait_for_sync()
    for device, content in ((office, b"office"), (laptop, b"laptop"), (tablet, b"tablet")):
        device.run_command("pause")
        for directory in directories:
            write_file(device.root / directory / "plan.dwg", content)
    for device in cluster.devices:
        device.run_command("resume")
    cluster.wait_for_sync()

    for directory in directories:
        for device, other in ((office, laptop), (laptop, office)):
            device.run_command("pause")
            next((device.root / directory).glob(f"*.conflict-{other.name}-*")).unlink()
        time.sleep(CAPTURE_DELAY_SECONDS)
        write_file(laptop.root / directory / "plan.dwg", b"edited")
        time.sleep(1)
        if is_control:
            for device in (office, laptop):
                device.run_command("resume")
                device.run_command("wait", "--until", "acknowledged", "--timeout", 60)
        else:
            resume_simultaneously(cluster, [office, laptop])
        time.sleep(2)
        cluster.wait_for_sync()
        contents = sorted(read_tree(tablet.root / directory).values())
        check_equal(f"versions in {directory}", contents, [b"edited", b"tablet"])


run_scenario(run_test, device_count=3)
