"""`backup restore` must not make the files of an owner-only directory readable for other users.

Promises: docs/milestones.md, "Limits": a milestone has no permissions of the directories above its root, so "a restore
creates them as owner-only, with a warning". docs/working-copy.md: owner-only is synced, also for directories.
Steps: HR has mode 0700, and HR/Pay/salaries.txt has the default 0644. Create a milestone of HR/Pay, run a backup, and restore
(1) the whole folder, (2) `--milestone`, (3) `--path HR/Pay`, (4) `--path HR/Pay/salaries.txt`.
Expected: in each output, the file or a directory above it is owner-only.
Got: only in (1). In (2), HR itself is created with mode 0755, without a warning. In (3) and (4), nothing is restricted.
Control: HR/Pay and the file are owner-only themselves.
"""
from harness import *

IS_CONTROL = "--control" in sys.argv


def is_readable_by_others(output_path, file_path):
    """Returns whether file_path and each directory from output_path down to it have a permission for others."""
    paths = [file_path, *(parent for parent in file_path.parents if parent.is_relative_to(output_path))]
    return all(path.stat().st_mode & 0o007 for path in paths)


def test_restore(cluster, device):
    os.umask(0o022)
    (device.root / "HR").mkdir(mode=0o700)
    write_file(device.root / "HR/Pay/salaries.txt", b"confidential")
    if IS_CONTROL:
        (device.root / "HR/Pay").chmod(0o700)
        (device.root / "HR/Pay/salaries.txt").chmod(0o600)
    cluster.wait_for_sync()
    device.run_command("milestone", "create", "a/HR/Pay", "payroll", "--keep", "1y")
    backup_directory = cluster.temporary_directory / "backup"
    device.run_command("backup", "run", backup_directory)
    cases = [([], "HR/Pay/salaries.txt"), (["--milestone", "payroll"], "HR/Pay/salaries.txt"),
             (["--path", "HR/Pay"], "salaries.txt"), (["--path", "HR/Pay/salaries.txt"], "")]
    for index, (options, relative_path) in enumerate(cases):
        output_path = cluster.temporary_directory / f"output-{index}"
        device.run_command("backup", "restore", backup_directory, "a", "--output", output_path, *options)
        check_equal(f"readable by others after a restore with {options}",
                    is_readable_by_others(output_path, output_path / relative_path), False)


run_scenario(test_restore, device_count=1)
