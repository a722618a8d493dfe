"""Directories and exchanged files must keep their local access restrictions through `restore --remove-new`.

Promise: WC2 ("A replaced, renamed or re-created entry keeps its local access restrictions") and HI8.
Steps: the accountant and the office restrict three directories to 0750 and two files to 0640. A colleague renames
Staff, exchanges Payroll with Public and fees.xlsx with list.xlsx, and renames bids.xlsx. The office restores the
earlier time. With the argument `stopped`, the accountant's daemon is stopped during the restore.
Expected: the restricted modes at the former paths, on both devices.
Got: 0755 and 0644.
"""
from harness import *

IS_STOPPED = sys.argv[1:] == ["stopped"]
FILES = ["Staff/Old/a.txt", "Payroll/a.txt", "Public/a.txt", "fees.xlsx", "list.xlsx", "bids.xlsx"]
MODES_BY_PATH = {"Staff": 0o750, "Staff/Old": 0o750, "Payroll": 0o750, "fees.xlsx": 0o640, "bids.xlsx": 0o640}
RENAMES = [
    [("Staff", "Mistake"), ("bids.xlsx", "wrong.xlsx"), ("Payroll", "T"), ("fees.xlsx", "t.xlsx")],
    [("Public", "Payroll"), ("list.xlsx", "fees.xlsx")],
    [("T", "Public"), ("t.xlsx", "list.xlsx")],
]


def test_restore_of_moved_entries(cluster, accountant, office, colleague):
    for path in FILES:
        write_file(colleague.root / path, path.encode())
    cluster.wait_for_sync()
    for device in (accountant, office):
        for path, mode in MODES_BY_PATH.items():
            (device.root / path).chmod(mode)
    cluster.wait_for_sync()
    time.sleep(1)
    time_millis = int(time.time() * 1000)
    time.sleep(1)
    for renames in RENAMES:
        for source, target in renames:
            os.rename(colleague.root / source, colleague.root / target)
        time.sleep(2)
        cluster.wait_for_sync()
    if IS_STOPPED:
        accountant.stop_daemon()
    office.run_command("restore", "a", "--at", time_millis, "--remove-new")
    if IS_STOPPED:
        office.run_command("wait", "--until", "acknowledged")
        cluster.start_nodes()
    cluster.wait_for_sync()
    for device in (accountant, office):
        check_equal(f"files on {device.name}", read_tree(device.root), {path: path.encode() for path in FILES})
        modes = {path: oct((device.root / path).stat().st_mode & 0o777) for path in MODES_BY_PATH}
        check_equal(f"modes on {device.name}", modes, {path: oct(mode) for path, mode in MODES_BY_PATH.items()})


os.umask(0o022)
run_scenario(test_restore_of_moved_entries, device_count=3)
