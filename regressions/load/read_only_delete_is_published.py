"""A file that an offline laptop removes after the end of its write access is downloaded again, and deleted nowhere else."""
import os
import sys
import time

from harness import Cluster, exit_with_result, run_command, start_nodes, wait_until

IS_CONTROL: bool = "control" in sys.argv[1:]

with Cluster("read-only-delete-is-published", 16200, server_count=10) as cluster:
    (laptop, desktop), admin_home = cluster.devices, f"{cluster.directory}/admin"
    assert start_nodes(cluster.nodes)
    desktop.write_file("plan.dwg", b"plan")
    assert desktop.wait_for_state("acknowledged", 120) and laptop.wait_for_state("synced", 120)
    if not IS_CONTROL:
        run_command("pause", "--home", laptop.home).check_returncode()
    run_command("admin", "share", "a", laptop.name, "--read-only", "--home", admin_home).check_returncode()
    time.sleep(3)
    os.remove(f"{laptop.root}/plan.dwg")
    time.sleep(5)
    run_command("resume", "--home", laptop.home).check_returncode()
    violations: list[str] = []
    if wait_until(lambda: laptop.read_file("plan.dwg") == b"plan", 20) is None:
        violations.append(f"the laptop lacks plan.dwg after 20 s: {laptop.get_status()}")
    run_command("admin", "share", "a", laptop.name, "--home", admin_home).check_returncode()
    time.sleep(3)
    assert laptop.wait_for_state("acknowledged", 120) and desktop.wait_for_state("synced", 120)
    if desktop.read_file("plan.dwg") is None:
        violations.append("the later grant deleted plan.dwg on the desktop")
    exit_with_result(violations + cluster.list_exited_nodes())
