"""A file must keep its local restrictions through `restore --remove-new` after a new extension and a moved directory.

Promise: WC2, and docs/history.md (a moved entry "inherits its local access restrictions on every device").
Steps: Staff/fees.xlsx has mode 0640 on the accountant's device. A colleague renames Staff to Locked, then the file to
fees.xlsx.locked, and restores the earlier time.
Expected: 0640 on the accountant's device, as the renamed file has.
Got: 0644.
Control (--control): the file's new name keeps the extension.
"""
from harness import *

NEW_NAME = "locked.xlsx" if sys.argv[1:] == ["--control"] else "fees.xlsx.locked"


def test_restore_after_new_extension(cluster, accountant, colleague):
    write_file(colleague.root / "Staff/fees.xlsx", b"fees")
    cluster.wait_for_sync()
    (accountant.root / "Staff/fees.xlsx").chmod(0o640)
    cluster.wait_for_sync()
    time.sleep(1)
    time_millis = int(time.time() * 1000)
    time.sleep(1)
    for source, target in [("Staff", "Locked"), ("Locked/fees.xlsx", f"Locked/{NEW_NAME}")]:
        os.rename(colleague.root / source, colleague.root / target)
        time.sleep(2)
        cluster.wait_for_sync()
    check_equal("mode after the renames", oct((accountant.root / "Locked" / NEW_NAME).stat().st_mode & 0o777), "0o640")
    colleague.run_command("restore", "a", "--at", time_millis, "--remove-new")
    cluster.wait_for_sync()
    check_equal("mode after the restore", oct((accountant.root / "Staff/fees.xlsx").stat().st_mode & 0o777), "0o640")


os.umask(0o022)
run_scenario(test_restore_after_new_extension)
