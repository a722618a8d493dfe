"""Entries must keep their local restrictions through the `restore --remove-new` of a second exchange.

Promise: WC2, and docs/history.md (a moved entry "inherits its local access restrictions on every device").
Steps: a colleague exchanges two directories, or with --files two files, and restores the earlier time. The accountant
then restricts one of them. The colleague exchanges them again, and restores the time in between.
Expected: the restricted mode at its former path on the accountant's device.
Got: 0644 with --files.
Control (--control): without the first exchange.
"""
from harness import *

HAS_FILES = "--files" in sys.argv
FIRST, SECOND, TEMPORARY = ("fees.xlsx", "list.xlsx", "t.xlsx") if HAS_FILES else ("Payroll", "Public", "T")
MODE = 0o640 if HAS_FILES else 0o750
TREE = {path: path.encode() for path in ["Payroll/a.txt", "Public/a.txt", "fees.xlsx", "list.xlsx"]}


def exchange_and_restore(cluster, colleague):
    cluster.wait_for_sync()
    time.sleep(1)
    time_millis = int(time.time() * 1000)
    time.sleep(1)
    for source, target in [(FIRST, TEMPORARY), (SECOND, FIRST), (TEMPORARY, SECOND)]:
        os.rename(colleague.root / source, colleague.root / target)
        time.sleep(2)
        cluster.wait_for_sync()
    colleague.run_command("restore", "a", "--at", time_millis, "--remove-new")
    cluster.wait_for_sync()


def test_restore_of_second_exchange(cluster, accountant, colleague):
    for path, content in TREE.items():
        write_file(colleague.root / path, content)
    if "--control" not in sys.argv:
        exchange_and_restore(cluster, colleague)
    cluster.wait_for_sync()
    (accountant.root / FIRST).chmod(MODE)
    exchange_and_restore(cluster, colleague)
    check_equal("files", read_tree(accountant.root), TREE)
    check_equal(f"mode of {FIRST}", oct((accountant.root / FIRST).stat().st_mode & 0o777), oct(MODE))


os.umask(0o022)
run_scenario(test_restore_of_second_exchange)
