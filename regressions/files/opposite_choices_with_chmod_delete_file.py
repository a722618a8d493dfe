"""Two users who each delete the other's conflict copy and change the mode of their own file keep both versions."""
import sys
import time

from harness import Cluster, Device, check_equal, read_tree, run_scenario, write_file

ROUND_COUNT = 3
is_control = "control" in sys.argv


def run_test(cluster: Cluster, office: Device, laptop: Device) -> None:
    directories = [f"round{index}" for index in range(ROUND_COUNT)]
    laptop.run_command("pause")
    for directory in directories:
        write_file(office.root / directory / "plan.dwg", b"office")
        write_file(laptop.root / directory / "plan.dwg", b"laptop")
    laptop.run_command("resume")
    cluster.wait_for_sync()

    for directory in directories:
        for device in cluster.devices:
            next((device.root / directory).glob("*.conflict-*")).unlink()
            if not is_control:
                (device.root / directory / "plan.dwg").chmod(0o444)
        time.sleep(3)
        cluster.wait_for_sync()
        for device in cluster.devices:
            contents = sorted(read_tree(device.root / directory).values())
            check_equal(f"versions in {directory} on {device.name}", contents, [b"laptop", b"office"])


run_scenario(run_test)
