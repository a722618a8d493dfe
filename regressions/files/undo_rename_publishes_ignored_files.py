"""An undo that renames a directory back must not publish the ignored files in it.

Promise: CO5 ("An ignored file stays on its device") and WC6. The dry run lists only the rename and `.fletteignore`.
Steps: Office/Private/ is ignored. The accountant adds a rule for Admin/Private/, renames Office to Admin, and removes the
first rule. The accountant then undoes these changes, so the files are ignored both before and after the undo.
With the argument `colleague`: Final/Private/ is ignored. A colleague renames Draft to Final, and the accountant creates
Final/Private/salaries.xlsx. The accountant then undoes the colleague.
Expected: salaries.xlsx stays on the accountant's device.
Got: the undo exits with 0, and every device has the file.
Control (--control): the other device, which has no ignored file, runs the undo.
"""
from harness import *

IS_CONTROL = "--control" in sys.argv
SECRET = b"salaries 2027"


def write_rules(device, rules):
    write_file(device.root / ".fletteignore", rules)
    device.cluster.wait_for_sync()


def mark_time():
    """Returns a time in milliseconds that is 1 s from the previous and the next change."""
    time.sleep(1)
    time_millis = int(time.time() * 1000)
    time.sleep(1)
    return time_millis


def test_undo_of_directory_rename(cluster, accountant, colleague):
    if "colleague" in sys.argv:
        write_file(accountant.root / "Draft/plan.dwg", b"plan")
        write_rules(accountant, b"Final/Private/\n")
        renamer, since_millis = colleague, mark_time()
        os.rename(colleague.root / "Draft", colleague.root / "Final")
        cluster.wait_for_sync()
        write_file(accountant.root / "Final/Private/salaries.xlsx", SECRET)
    else:
        write_file(accountant.root / "Office/plan.dwg", b"plan")
        write_rules(accountant, b"Office/Private/\n")
        write_file(accountant.root / "Office/Private/salaries.xlsx", SECRET)
        renamer, since_millis = accountant, mark_time()
        write_rules(accountant, b"Office/Private/\nAdmin/Private/\n")
        os.rename(accountant.root / "Office", accountant.root / "Admin")
        cluster.wait_for_sync()
        write_rules(accountant, b"Admin/Private/\n")
    cluster.wait_for_sync()
    check_equal("the colleague has the ignored file before the undo", SECRET in read_tree(colleague.root).values(), False)
    result = (colleague if IS_CONTROL else accountant).run_command(
        "undo", "a", "--device", renamer.name, "--since", since_millis, check=False)
    print("exit code", result.returncode, result.stdout, result.stderr)
    cluster.wait_for_sync()
    time.sleep(3)
    cluster.wait_for_sync()
    check_equal("the accountant has the ignored file", SECRET in read_tree(accountant.root).values(), True)
    check_equal("the ignored file's paths on the colleague's device",
                [path for path, content in read_tree(colleague.root).items() if content == SECRET], [])


run_scenario(test_undo_of_directory_rename)
