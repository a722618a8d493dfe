"""Each closed save reaches the history, also if many files are saved just after the servers fall silent."""
import json
import os
import signal
import sys
import time
from harness import check_equal, run_scenario, write_file

IS_CONTROL = "control" in sys.argv
FILE_COUNT = 60
SAVE_COUNT = 3
SAVE_INTERVAL_SECONDS = 4


def run_test(cluster, laptop, desktop):
    paths = [laptop.root / f"sheets/{index}.txt" for index in range(FILE_COUNT)]
    for path in paths:
        write_file(path, b"base")
    cluster.wait_for_sync()
    time.sleep(3)
    process_ids = [json.loads(path.read_text())["process_id"]
                   for path in cluster.directory.glob("servers/*/run/daemon.json")]
    saves_by_size = {}
    try:
        if IS_CONTROL:
            laptop.run_command("pause")
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        for save_index in range(SAVE_COUNT):
            for path in paths:
                size = 10 + len(saves_by_size)
                saves_by_size[size] = (save_index, path.name)
                write_file(path, b"x" * size)
            time.sleep(SAVE_INTERVAL_SECONDS)
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)
    laptop.run_command("resume")
    cluster.wait_for_sync()
    sizes = {version.get("size") for version in desktop.list_versions(desktop.root / "sheets")}
    missing_saves = [save for size, save in saves_by_size.items() if size not in sizes]
    check_equal(f"{len(missing_saves)} saves missing from the history", missing_saves, [])


run_scenario(run_test)
