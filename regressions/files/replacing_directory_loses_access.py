"""A directory keeps its local mode if a colleague renames it to a name that another rename has just vacated."""
import os
import sys
import time

from harness import Cluster, Device, check_equal, run_scenario, write_file

RENAME_GAP_SECONDS = 3 if "control" in sys.argv else 0


def run_test(cluster: Cluster, laptop: Device, desktop: Device) -> None:
    write_file(desktop.root / "Public/brochure.pdf", b"brochure")
    write_file(desktop.root / "Payroll/salaries.xlsx", b"salaries")
    cluster.wait_for_sync()
    (laptop.root / "Payroll").chmod(0o750)
    cluster.wait_for_sync()

    (desktop.root / "Public").rename(desktop.root / "Old")
    time.sleep(RENAME_GAP_SECONDS)
    (desktop.root / "Payroll").rename(desktop.root / "Public")
    cluster.wait_for_sync()
    check_equal("files of Public", os.listdir(laptop.root / "Public"), ["salaries.xlsx"])
    check_equal("mode of Public", oct((laptop.root / "Public").stat().st_mode & 0o777), "0o750")


os.umask(0o022)
run_scenario(run_test)
