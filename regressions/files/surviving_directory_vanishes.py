"""A directory that has survived a concurrent delete stays when a user removes its last file."""
import shutil
import sys
import time

from harness import Cluster, Device, check_equal, run_scenario, write_file


def run_test(cluster: Cluster, office: Device, laptop: Device) -> None:
    write_file(office.root / "Inbox/old.txt", b"old")
    cluster.wait_for_sync()
    laptop.run_command("pause")
    if "control" in sys.argv:
        (office.root / "Inbox/old.txt").unlink()
    else:
        shutil.rmtree(office.root / "Inbox")
    write_file(laptop.root / "Inbox/new.txt", b"new")
    office.run_command("wait", "--until", "acknowledged", "--timeout", 60)
    laptop.run_command("resume")
    cluster.wait_for_sync()

    (laptop.root / "Inbox/new.txt").unlink()
    time.sleep(3)
    cluster.wait_for_sync()
    check_equal("Inbox exists on the laptop", (laptop.root / "Inbox").is_dir(), True)


run_scenario(run_test)
