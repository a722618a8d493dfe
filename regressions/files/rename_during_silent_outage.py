"""Each closed save reaches the history, also in a directory that is renamed just after the servers fall silent."""
import json
import os
import signal
import sys
import time

from harness import Cluster, Device, check_equal, run_scenario, write_file

IS_CONTROL = "control" in sys.argv
OPERATION_INTERVAL_SECONDS = 2.5
SAVE_SIZES = [101, 102, 103]


def run_test(cluster: Cluster, laptop: Device, desktop: Device) -> None:
    directory = laptop.root / "Project/Draft"
    write_file(directory / "notes.txt", b"notes")
    write_file(directory / "plan.dwg", b"plan")
    cluster.wait_for_sync()
    process_ids = [json.loads(path.read_text())["process_id"]
                   for path in cluster.directory.glob("servers/*/run/daemon.json")]
    try:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        write_file(directory / "notes.txt", b"edited notes")
        time.sleep(OPERATION_INTERVAL_SECONDS)
        if not IS_CONTROL:
            directory = directory.rename(laptop.root / "Project/Final")
        for size in SAVE_SIZES:
            time.sleep(OPERATION_INTERVAL_SECONDS)
            write_file(directory / "plan.dwg", b"x" * size)
        time.sleep(OPERATION_INTERVAL_SECONDS)
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)
    cluster.wait_for_sync()
    sizes = {version.get("size") for version in desktop.list_versions(desktop.root / "Project")}
    check_equal("sizes of the saves that the history lacks", [size for size in SAVE_SIZES if size not in sizes], [])


run_scenario(run_test)
