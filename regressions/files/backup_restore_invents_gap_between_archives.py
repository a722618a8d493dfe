"""`backup restore --at` refuses a time of which the backup has the exact tree. Usage: SCRIPT [control]

Promise (BA7 and BA8, docs/backup.md): `--at` gives that time's tree. `archive-folder` again "adds an archive with another duration".
Steps: a folder is archived for 1 year. After time T it is archived again for 10 years, without a reopening. A backup runs.
Expected: `backup restore --at T` writes the folder's files.
Got: exit code 1 with "the backup lacks the changes between the archives", although the folder was closed all that time.
Control: the folder is archived once.
"""
import sys
import time

from harness import check_equal, read_tree, run_scenario, write_file


def run_restore(cluster, device):
    admin_options = ("--home", cluster.directory / "admin")
    backup_directory, output_directory = cluster.temporary_directory / "backup", cluster.temporary_directory / "output"
    write_file(device.root / "plan.dwg", b"plan")
    cluster.wait_for_sync()
    cluster.run_command("admin", "archive-folder", "a", "--keep", "1y", *admin_options)
    time.sleep(1)
    time_millis = int(time.time() * 1000)
    time.sleep(1)
    if sys.argv[-1] != "control":
        cluster.run_command("admin", "archive-folder", "a", "--keep", "10y", *admin_options)
    device.run_command("backup", "run", backup_directory)

    result = cluster.run_command("backup", "restore", backup_directory, "a", "--at", time_millis, "--output", output_directory,
                                 *admin_options, check=False)
    print(f"{result.stdout}{result.stderr}")
    check_equal("exit code of the restore", result.returncode, 0)
    check_equal("restored files", read_tree(output_directory), {"plan.dwg": b"plan"})


run_scenario(run_restore, device_count=1)
