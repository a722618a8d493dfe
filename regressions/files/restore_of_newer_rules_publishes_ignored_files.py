"""An undo or a restore of `.fletteignore` must withhold the files that lose their rule, whatever the modification times.

Promise: CO5 and WC6 ("deleting or restoring `.fletteignore` withholds them").
Steps: a colleague copies the firm's template, which ignores Payroll/, over `.fletteignore`. The copy keeps the template's
modification time, as with Explorer, Finder, unzip or `cp -p`. The accountant creates Payroll/salaries.xlsx. The colleague's
changes are then reverted with `undo --device` or, with the argument `restore`, with `restore --at`.
Expected: the file stays on the accountant's device, and is listed as withheld.
Got: it is published to every device, and `status` says nothing.
Control (--control): the copy has the present time.
"""
from harness import *

IS_CONTROL = "--control" in sys.argv
TEMPLATE_AGE_SECONDS = 100 * 86400


def test_revert_of_copied_rules(cluster, accountant, colleague):
    write_file(accountant.root / ".fletteignore", b"*.bak\n")
    cluster.wait_for_sync()
    time.sleep(1)
    time_millis = int(time.time() * 1000)
    time.sleep(1)
    template = cluster.temporary_directory / "template"
    write_file(template, b"*.bak\nPayroll/\n")
    if not IS_CONTROL:
        os.utime(template, (time.time() - TEMPLATE_AGE_SECONDS,) * 2)
    shutil.copy2(template, colleague.root / ".fletteignore")
    cluster.wait_for_sync()
    write_file(accountant.root / "Payroll/salaries.xlsx", b"salaries")
    cluster.wait_for_sync()
    check_equal("the colleague's files before the revert", list(read_tree(colleague.root)), [".fletteignore"])
    if "restore" in sys.argv:
        colleague.run_command("restore", "a", "--at", time_millis)
    else:
        colleague.run_command("undo", "a", "--device", colleague.name, "--since", time_millis)
    cluster.wait_for_sync()
    time.sleep(3)
    cluster.wait_for_sync()
    check_equal("the colleague's files", read_tree(colleague.root), {".fletteignore": b"*.bak\n"})
    check_equal("Payroll is withheld", "Payroll" in accountant.run_command("folder", "withheld", "a").stdout, True)


run_scenario(test_revert_of_copied_rules)
