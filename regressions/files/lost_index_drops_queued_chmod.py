"""A lost index keeps a queued chmod 600, and publishes a queued save of that file as owner-only."""
import shutil
import sys
import time

from harness import Cluster, Device, check_equal, read_file, run_scenario, write_file

IS_CONTROL = "control" in sys.argv
CAPTURE_DELAY_SECONDS = 4
NAMES = ("unchanged.txt", "edited.txt")


def run_test(cluster: Cluster, office: Device, laptop: Device) -> None:
    for name in NAMES:
        write_file(office.root / name, b"template of " + name.encode())
    cluster.wait_for_sync()

    laptop.run_command("pause")
    for name in NAMES:
        (laptop.root / name).chmod(0o600)
    time.sleep(CAPTURE_DELAY_SECONDS)
    write_file(laptop.root / "edited.txt", b"salaries")
    time.sleep(CAPTURE_DELAY_SECONDS)
    laptop.stop_daemon()
    if not IS_CONTROL:
        shutil.rmtree(laptop.home / "state")
    cluster.start_nodes()
    laptop.run_command("resume")
    cluster.wait_for_sync()

    for device in cluster.devices:
        modes = {path.name: oct(path.stat().st_mode & 0o777) for path in device.root.glob("*.txt")}
        check_equal(f"modes on {device.name}", modes, dict.fromkeys(NAMES, "0o600"))
        check_equal(f"edit on {device.name}", read_file(device.root / "edited.txt"), b"salaries")


run_scenario(run_test)
