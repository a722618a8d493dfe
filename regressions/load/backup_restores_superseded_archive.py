"""`backup restore --at` must not return an archive as the tree of a time at which the folder was reopened and changed.

Usage: backup_restores_superseded_archive.py [control]

Promises: `--at` gives the tree of that time, and a restore that lacks earlier changes needs `--allow-partial` (docs/backup.md).
Steps: a folder is archived, and a backup runs. The folder is reopened, a device saves version 2, and the folder is archived again.
The next backup run exits with 0. The backup is restored with `--at` a time between that save and the second archive.
Expected: version 2, a refusal, or a warning that the backup lacks changes before that time.
Got: version 1, with exit code 0 and no warning.
Control: a further run precedes the second archive.
"""
import datetime, sys, time
from harness import Cluster, exit_with_result, log_message, read_file, run_command, start_nodes, wait_until

IS_CONTROL: bool = "control" in sys.argv[1:]

with Cluster("backup-restores-superseded-archive", 26200, server_count=10, device_count=2) as cluster:
    device, backup_device = cluster.devices
    admin_home, backup_directory, output_path = (f"{cluster.directory}/{name}" for name in ("admin", "backup", "restored"))

    def run_backup() -> None:
        run_command("backup", "run", backup_directory, "--home", backup_device.home).check_returncode()

    def archive_folder() -> None:
        run_command("admin", "archive-folder", "a", "--keep", "10y", "--home", admin_home).check_returncode()

    assert start_nodes(cluster.servers + [device])
    device.write_file("plan.dwg", b"version 1")
    assert device.wait_for_state("acknowledged", 120)
    run_backup()
    archive_folder()
    run_backup()

    run_command("admin", "retire-folder", "a", "--cancel", "--home", admin_home).check_returncode()
    assert wait_until(lambda: device.wait_for_state("synced", 10), 120) is not None
    device.write_file("plan.dwg", b"version 2")
    assert device.wait_for_state("acknowledged", 120)
    time.sleep(2)
    restore_time: str = datetime.datetime.now(datetime.timezone.utc).isoformat(timespec="seconds")
    time.sleep(2)
    if IS_CONTROL:
        run_backup()
    archive_folder()
    run_backup()

    result = run_command("backup", "restore", backup_directory, "a", "--at", restore_time, "--output", output_path, "--home", admin_home)
    content = read_file(f"{output_path}/plan.dwg")
    log_message("exit code", result.returncode, repr(result.stdout + result.stderr), content)
    is_reported: bool = not IS_CONTROL and (result.returncode != 0 or "warning" in result.stderr)
    is_correct: bool = content == b"version 2" or is_reported
    exit_with_result([] if is_correct else [f"the restore at {restore_time} gave {content} with exit code 0 and no warning"])
