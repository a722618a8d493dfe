"""A partial backup run of a reopened folder must not hide the files that the backup has in the folder's archive.

Usage: allow_partial_omits_archived_files.py [--control]

Promises: a restore has what the backup has, or names all that it lacks (docs/backup.md).
Steps: a device saves version 1, and a backup runs. It saves version 2 and report.dwg, the folder is archived, and a second run copies
the archive. The folder is reopened, and nobody changes it. The 10 holders of the last saves are lost. The next run copies nothing, and
exits with 1. `backup restore --allow-partial` runs, as the message of a plain `backup restore` advises.
Expected: version 2 and report.dwg, which the backup has.
Got: version 1 and no report.dwg, with exit code 0. The warning names neither.
Control: the last run is left out.
"""
import sys
from harness import Cluster, exit_with_result, log_message, read_file, run_command, start_nodes, wait_until

IS_CONTROL: bool = "--control" in sys.argv[1:]
CONTENTS_BY_PATH: dict[str, bytes] = {"plan.dwg": b"version 2", "report.dwg": b"report"}

with Cluster("allow-partial-omits-archived-files", 16200, server_count=13) as cluster:
    device, backup_device = cluster.devices
    admin_home, backup_directory, output_path = (f"{cluster.directory}/{name}" for name in ("admin", "backup", "restored"))
    run_backup = lambda: run_command("backup", "run", backup_directory, "--home", backup_device.home)
    assert start_nodes(cluster.servers + [device])
    device.write_file("plan.dwg", b"version 1")
    assert device.wait_for_state("acknowledged", 120)
    run_backup().check_returncode()
    for path, content in CONTENTS_BY_PATH.items():
        device.write_file(path, content)
    assert device.wait_for_state("acknowledged", 120)
    holder_numbers: list[int] = device.list_holders("plan.dwg")
    run_command("admin", "archive-folder", "a", "--keep", "10y", "--home", admin_home).check_returncode()
    run_backup().check_returncode()
    run_command("admin", "retire-folder", "a", "--cancel", "--home", admin_home).check_returncode()
    assert wait_until(lambda: device.wait_for_state("synced", 10), 120) is not None
    for number in holder_numbers:
        cluster.servers[number].stop_daemon()
    if not IS_CONTROL:
        result = run_backup()
        log_message("run: exit code", result.returncode, repr(result.stdout + result.stderr))
        assert result.returncode == 1

    result = run_command("backup", "restore", backup_directory, "a", "--allow-partial", "--output", output_path, "--home", admin_home)
    log_message("restore: exit code", result.returncode, repr(result.stdout + result.stderr))
    restored_contents = {path: read_file(f"{output_path}/{path}") for path in CONTENTS_BY_PATH}
    exit_with_result([f"{path} is {restored_contents[path]} with exit code {result.returncode}; expected {content}"
                      for path, content in CONTENTS_BY_PATH.items() if restored_contents[path] != content])
