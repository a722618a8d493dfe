"""Restoring one file of a deleted owner-only directory recreates that directory as owner-only."""
from harness import *

is_control = "control" in sys.argv[1:]


def run_restore(cluster, first, second):
    directory = first.root / "Payroll"
    directory.mkdir(mode=0o700)
    write_file(directory / "salaries.txt", b"confidential")
    cluster.wait_for_sync()
    if (second.root / "Payroll").stat().st_mode & 0o077:
        raise RuntimeError("Payroll did not arrive as owner-only")
    version = first.list_versions("a/Payroll/salaries.txt")[0]["version"]
    if is_control:
        (directory / "salaries.txt").unlink()
    else:
        shutil.rmtree(directory)
    cluster.wait_for_sync()
    first.run_command("restore", "a/Payroll/salaries.txt", "--version", version)
    cluster.wait_for_sync()
    for device in cluster.devices:
        check_equal(f"content on {device.name}", read_file(device.root / "Payroll/salaries.txt"), b"confidential")
        check_equal(f"mode of Payroll on {device.name}", oct((device.root / "Payroll").stat().st_mode & 0o777), "0o700")


os.umask(0o022)
run_scenario(run_restore)
