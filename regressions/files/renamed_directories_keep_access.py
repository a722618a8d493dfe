"""A colleague's rename keeps the mode of an empty directory, a nested one, and one whose name is used again."""
from harness import *

TARGETS_BY_SOURCE = {"Empty": "Empty 2027", "Office": "Admin", "Payroll": "Payroll 2026"}
RESTRICTED_PATHS = ["Empty", "Office/Contracts", "Payroll"]


def run_renames(cluster, laptop, desktop):
    (desktop.root / "Empty").mkdir()
    write_file(desktop.root / "Office/Contracts/lease.pdf", b"lease")
    write_file(desktop.root / "Payroll/salaries.xlsx", b"salaries")
    cluster.wait_for_sync()
    for path in RESTRICTED_PATHS:
        (laptop.root / path).chmod(0o750)
    time.sleep(3)
    laptop.run_command("pause")
    for source, target in TARGETS_BY_SOURCE.items():
        (desktop.root / source).rename(desktop.root / target)
    time.sleep(3)
    write_file(desktop.root / "Payroll/2027.xlsx", b"next year")
    desktop.run_command("wait", "--until", "acknowledged", "--timeout", 60)
    laptop.run_command("resume")
    cluster.wait_for_sync()
    for path in ("Empty 2027", "Admin/Contracts", "Payroll 2026"):
        check_equal(f"mode of {path} on the laptop", oct((laptop.root / path).stat().st_mode & 0o777), "0o750")


os.umask(0o022)
run_scenario(run_renames)
