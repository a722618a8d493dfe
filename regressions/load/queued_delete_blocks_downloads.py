"""A read-only device receives colleagues' saves at and below the paths of its queued deletes."""
import os
import shutil
import sys
import time

from harness import Cluster, exit_with_result, list_files, run_command, start_nodes, wait_until

IS_CONTROL: bool = "control" in sys.argv[1:]
SAVED_PATHS: list[str] = ["Plans/plan.dwg", "Plans/new.dwg", "notes.txt"]

with Cluster("queued-delete-blocks-downloads", 16200, server_count=10) as cluster:
    (laptop, desktop), admin_home = cluster.devices, f"{cluster.directory}/admin"
    assert start_nodes(cluster.nodes)
    for path in ("Plans/plan.dwg", "notes.txt", "other.txt"):
        desktop.write_file(path, path.encode())
    assert desktop.wait_for_state("acknowledged", 120) and laptop.wait_for_state("synced", 120)
    run_command("pause", "--home", laptop.home).check_returncode()
    if not IS_CONTROL:
        shutil.rmtree(f"{laptop.root}/Plans")
        os.remove(f"{laptop.root}/notes.txt")
    time.sleep(8)
    run_command("admin", "share", "a", laptop.name, "--read-only", "--home", admin_home).check_returncode()
    run_command("resume", "--home", laptop.home).check_returncode()
    assert wait_until(lambda: laptop.get_status().get("reachable") == 10, 60) is not None
    time.sleep(5)
    for path in SAVED_PATHS:
        desktop.write_file(path, b"edited")
    assert desktop.wait_for_state("acknowledged", 120)
    violations: list[str] = []
    if wait_until(lambda: all(laptop.read_file(path) == b"edited" for path in SAVED_PATHS), 65) is None:
        violations.append(f"expected {SAVED_PATHS} after 65 s, got {list_files(laptop.root)}: {laptop.get_status()}")
    exit_with_result(violations + cluster.list_exited_nodes())
