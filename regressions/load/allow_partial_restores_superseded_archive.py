"""`backup restore --allow-partial` must not prefer an earlier archive to the changes that a later, partial run has copied.

Usage: allow_partial_restores_superseded_archive.py [--control]

Promises: the default tree is that of the last run, or the archive if that is newer, and `--allow-partial` continues although changes
are missing (docs/backup.md).
Steps: a folder is archived, and a backup runs. The folder is reopened, and a device saves version 2. Then all but 3 of 13 servers are lost.
The next run copies version 2 and exits with 1, because it cannot list all changes. `backup restore --allow-partial` runs.
Expected: version 2, which the backup has.
Got: version 1 from the archive, with exit code 0 and no warning.
Control: the folder is not archived.
"""
import sys
from harness import Cluster, exit_with_result, log_message, read_file, run_command, start_nodes, wait_until

IS_CONTROL: bool = "--control" in sys.argv[1:]

with Cluster("allow-partial-restores-superseded-archive", 16200, server_count=13) as cluster:
    device, backup_device = cluster.devices
    admin_home, backup_directory, output_path = (f"{cluster.directory}/{name}" for name in ("admin", "backup", "restored"))
    assert start_nodes(cluster.servers + [device])
    device.write_file("plan.dwg", b"version 1")
    assert device.wait_for_state("acknowledged", 120)
    if not IS_CONTROL:
        run_command("admin", "archive-folder", "a", "--keep", "10y", "--home", admin_home).check_returncode()
    run_command("backup", "run", backup_directory, "--home", backup_device.home).check_returncode()
    run_command("admin", "retire-folder", "a", "--cancel", "--home", admin_home).check_returncode()
    assert wait_until(lambda: device.wait_for_state("synced", 10), 120) is not None
    device.write_file("plan.dwg", b"version 2")
    assert device.wait_for_state("acknowledged", 120)
    surviving_numbers: list[int] = device.list_holders("plan.dwg")[:3]
    for server in cluster.servers:
        if server.index not in surviving_numbers:
            server.stop_daemon()
    result = run_command("backup", "run", backup_directory, "--home", backup_device.home)
    log_message("run: exit code", result.returncode, repr(result.stdout + result.stderr))
    assert result.returncode == 1

    result = run_command("backup", "restore", backup_directory, "a", "--allow-partial", "--output", output_path, "--home", admin_home)
    content = read_file(f"{output_path}/plan.dwg")
    log_message("restore: exit code", result.returncode, repr(result.stdout + result.stderr), content)
    exit_with_result([] if content == b"version 2" else [f"the restore gave {content} with exit code {result.returncode}"])
