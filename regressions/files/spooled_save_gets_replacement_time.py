"""An offline save keeps its time if its directory is later replaced."""
import shutil
import sys
import time

from harness import Cluster, Device, check_equal, read_file, run_scenario, write_file

IS_CONTROL = "control" in sys.argv
SAVE_INTERVAL_SECONDS = 4


def run_test(cluster: Cluster, laptop: Device, desktop: Device) -> None:
    directory, staged = laptop.root / "Plans", cluster.temporary_directory / "Plans"
    write_file(directory / "plan.dwg", b"original")
    cluster.wait_for_sync()
    laptop.run_command("pause")
    for content in (b"first save", b"second save"):
        write_file(directory / "plan.dwg", content)
        time.sleep(SAVE_INTERVAL_SECONDS)
    restore_seconds = int(time.time())
    time.sleep(2)
    if IS_CONTROL:
        write_file(directory / "plan.dwg", b"replacement")
    else:
        write_file(staged / "plan.dwg", b"replacement")
        shutil.rmtree(directory)
        staged.rename(directory)
    time.sleep(SAVE_INTERVAL_SECONDS)
    laptop.run_command("resume")
    cluster.wait_for_sync()
    print(desktop.run_command("history", desktop.root / "Plans/plan.dwg").stdout)
    desktop.run_command("restore", desktop.root / "Plans", "--at", restore_seconds)
    cluster.wait_for_sync()
    check_equal("content at a time between the second save and the replacement",
                read_file(desktop.root / "Plans/plan.dwg"), b"second save")


run_scenario(run_test)
