"""A colleague who has seen a chmod 600 can lift it together with a change of the extension."""
import os
import sys

from harness import Cluster, Device, check_equal, run_scenario, write_file

is_control = "control" in sys.argv


def run_test(cluster: Cluster, laptop: Device, desktop: Device) -> None:
    write_file(laptop.root / "offer.txt", b"offer")
    cluster.wait_for_sync()
    (laptop.root / "offer.txt").chmod(0o600)
    cluster.wait_for_sync()
    (desktop.root / "offer.txt").rename(desktop.root / "offer.md")
    if is_control:
        cluster.wait_for_sync()
    (desktop.root / "offer.md").chmod(0o644)
    cluster.wait_for_sync()
    check_equal("mode on the laptop", oct((laptop.root / "offer.md").stat().st_mode & 0o777), "0o644")


os.umask(0o022)
run_scenario(run_test)
