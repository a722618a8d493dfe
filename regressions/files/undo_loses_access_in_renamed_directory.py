"""An undo must keep the local access rights of a file that got a new extension, or was deleted, in a renamed directory.

Promise: docs/working-copy.md, "What is synced": an entry that a colleague renames keeps its local access rights, and one that
a colleague deletes passes them to the next entry at its path.
Steps: `Staff/pay.txt` and `Board/pay.txt` have mode 0640 on the user's device. A colleague renames both directories, then
renames the first file to `pay.txt.enc` and deletes the second. The user runs `flette undo` for the colleague's device.
Expected: both files return with mode 0640.
Got: both have mode 0644.
Control (--control): the directories are not renamed.
"""
from harness import *


def test_undo(cluster, user, colleague):
    os.umask(0o022)
    names = ("Staff", "Board")
    for name in names:
        write_file(colleague.root / name / "pay.txt", f"salaries of {name}".encode())
        write_file(colleague.root / name / "notes.txt", f"notes of {name}".encode())
    cluster.wait_for_sync()
    for name in names:
        (user.root / name / "pay.txt").chmod(0o640)
    time.sleep(3)
    cluster.wait_for_sync()
    since_millis = int(time.time() * 1000)
    time.sleep(1)
    suffix = "" if "--control" in sys.argv else "-locked"
    for name in names:
        (colleague.root / name).rename(colleague.root / (name + suffix))
    time.sleep(3)
    cluster.wait_for_sync()
    (colleague.root / f"Staff{suffix}/pay.txt").rename(colleague.root / f"Staff{suffix}/pay.txt.enc")
    (colleague.root / f"Board{suffix}/pay.txt").unlink()
    time.sleep(3)
    cluster.wait_for_sync()
    user.run_command("undo", "a", "--device", colleague.name, "--since", since_millis)
    cluster.wait_for_sync()
    for name in names:
        check_equal(f"mode of {name}/pay.txt", oct((user.root / name / "pay.txt").stat().st_mode & 0o777), "0o640")


run_scenario(test_undo)
