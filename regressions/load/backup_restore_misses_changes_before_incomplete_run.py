"""`backup restore --at` must need --allow-partial if the only runs after that time are incomplete.

Usage: backup_restore_misses_changes_before_incomplete_run.py (archive | outage) [--control]

Promise: a restore needs `--allow-partial` if "the backup lacks changes before that time, as between two archives of a reopened
folder, or if its only later runs are incomplete" (docs/backup.md).
Steps: a backup runs, a user saves version 2, and the time is noted. With `archive`, the folder is then archived. With `outage`, 10 of
12 servers stop. The backup runs again, and is restored with --at and the noted time.
Expected: version 2, or exit code 1.
Got: version 1 with exit code 0. A warning says that the backup ends at the first run, although it has a later one.
Control: a complete run follows the noted time.
"""
import datetime, sys, time
from harness import Cluster, exit_with_result, log_message, read_file, run_command, start_nodes

IS_CONTROL: bool = "--control" in sys.argv[1:]
IS_ARCHIVED: bool = "archive" in sys.argv[1:]


def run_and_log(*arguments) -> int:
    result = run_command(*arguments)
    log_message(*arguments[:2], "exit code", result.returncode, (result.stdout + result.stderr).splitlines())
    return result.returncode


with Cluster("backup-restore-misses-changes", 26100, server_count=10 if IS_ARCHIVED else 12, device_count=2) as cluster:
    writer, backup_device = cluster.devices
    admin_home, backup_directory, output_path = (f"{cluster.directory}/{name}" for name in ("admin", "backup", "restored"))
    assert start_nodes(cluster.servers + [writer])
    writer.write_file("plan.dwg", b"version 1")
    assert writer.wait_for_state("acknowledged", 120)
    assert run_and_log("backup", "run", backup_directory, "--home", backup_device.home) == 0
    writer.write_file("plan.dwg", b"version 2")
    assert writer.wait_for_state("acknowledged", 120)
    time.sleep(2)
    restore_time: str = datetime.datetime.now().astimezone().isoformat(timespec="seconds")
    time.sleep(2)
    if IS_CONTROL:
        assert run_and_log("backup", "run", backup_directory, "--home", backup_device.home) == 0
    if IS_ARCHIVED:
        assert run_and_log("admin", "archive-folder", "a", "--keep", "10y", "--home", admin_home) == 0
    else:
        for server in cluster.servers[2:]:
            server.stop_daemon()
    assert (run_and_log("backup", "run", backup_directory, "--home", backup_device.home) == 0) == IS_ARCHIVED

    exit_code = run_and_log("backup", "restore", backup_directory, "a", "--at", restore_time, "--output", output_path, "--home", admin_home)
    content = read_file(f"{output_path}/plan.dwg")
    is_kept: bool = content == b"version 2" or (exit_code == 1 and not IS_CONTROL)
    exit_with_result([] if is_kept else [f"the restore exited with {exit_code} and wrote {content}; expected version 2"])
