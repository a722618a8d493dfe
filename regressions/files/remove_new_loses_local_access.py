"""A file must keep its local access restrictions when a restore gives it its former name.

Promise: WC2 ("A replaced, renamed or re-created entry keeps its local access restrictions") and HI8.
Steps: the accountant sets mode 0640 on fees.xlsx and Staff/salaries.xlsx. A colleague renames the first file and the
directory, and reverts both with `restore --at --remove-new`.
Expected: both files have 0640 on the accountant's device, as they do after the renames.
Got: 0644.
With the argument `milestone`, the restore is of a milestone.
Control (--control): the colleague reverts the renames with `undo`.
"""
from harness import *

IS_CONTROL = sys.argv[1:] == ["--control"]
IS_MILESTONE = sys.argv[1:] == ["milestone"]
PATHS = ["fees.xlsx", "Staff/salaries.xlsx"]


def test_restore_of_renamed_files(cluster, accountant, colleague):
    for path in PATHS:
        write_file(colleague.root / path, path.encode())
    cluster.wait_for_sync()
    for path in PATHS:
        (accountant.root / path).chmod(0o640)
    cluster.wait_for_sync()
    time.sleep(1)
    time_millis = int(time.time() * 1000)
    time.sleep(1)
    if IS_MILESTONE:
        colleague.run_command("milestone", "create", "a", "Issued", "--keep", "1d")
    os.rename(colleague.root / "fees.xlsx", colleague.root / "mistake.xlsx")
    os.rename(colleague.root / "Staff", colleague.root / "Mistake")
    cluster.wait_for_sync()
    if IS_CONTROL:
        colleague.run_command("undo", "a", "--device", colleague.name, "--since", time_millis)
    elif IS_MILESTONE:
        colleague.run_command("restore", "a", "--milestone", "Issued", "--remove-new")
    else:
        colleague.run_command("restore", "a", "--at", time_millis, "--remove-new")
    cluster.wait_for_sync()
    for path in PATHS:
        check_equal(f"mode of {path}", oct((accountant.root / path).stat().st_mode & 0o777), "0o640")


os.umask(0o022)
run_scenario(test_restore_of_renamed_files)
