"""A backup that is read with outdated keys must not yield an older tree with exit code 0, or count as damaged.

Usage: backup_restore_with_outdated_keys.py [control]

Promises: `--home` can name a device's home, the default is the last run, and a restore that lacks changes needs `--allow-partial`.
`verify` names damaged files (docs/backup.md).
Steps: a backup runs, the folder's key is rotated as at every revocation, a file is saved again, and the backup runs again. It is then
restored and verified with the home of a laptop that was off meanwhile.
Expected: version 2 or a failure, and no report of damage.
Got: version 1 with exit code 0 and two warnings. `verify` says that an intact volume and its summary "are both lost".
Control: the key is not rotated.
"""
import sys, time
from harness import Cluster, exit_with_result, log_message, read_file, run_command, start_nodes

IS_CONTROL: bool = "control" in sys.argv[1:]

with Cluster("backup-restore-with-outdated-keys", 26800, server_count=10, device_count=3) as cluster:
    writer, backup_device, laptop = cluster.devices
    backup_directory, output_path = f"{cluster.directory}/backup", f"{cluster.directory}/restored"

    def save_and_run_backup(content: bytes) -> None:
        writer.write_file("plan.dwg", content)
        assert writer.wait_for_state("acknowledged", 120)
        run_command("backup", "run", backup_directory, "--home", backup_device.home).check_returncode()

    assert start_nodes(cluster.servers + [writer])
    save_and_run_backup(b"version 1")
    if not IS_CONTROL:
        run_command("admin", "rotate-key", "a", "--home", f"{cluster.directory}/admin").check_returncode()
    time.sleep(2)
    save_and_run_backup(b"version 2")

    violations: list[str] = []
    result = run_command("backup", "restore", backup_directory, "a", "--output", output_path, "--home", laptop.home)
    log_message("restore: exit code", result.returncode, result.stderr.splitlines())
    content = read_file(f"{output_path}/plan.dwg")
    if content != b"version 2" and (result.returncode == 0 or IS_CONTROL):
        violations.append(f"the restore exited with {result.returncode} and wrote {content}, but the last run has version 2")
    result = run_command("backup", "verify", backup_directory, "--home", laptop.home)
    if "both lost" in result.stdout:
        violations.append(f"verify reports intact files as lost: {result.stdout.splitlines()}")
    exit_with_result(violations)
