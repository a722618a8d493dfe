"""The rename of a new file must not rename a colleague's file that the device has never fetched.

Promise: docs/guarantees.md (only users change the tree); docs/on-demand.md: a never-fetched version is not seen.
Steps: the desktop saves plan.dwg and notes.txt. The laptop has files on demand, fetches neither, and is paused. Its
user creates files with both names, renames them to mine.dwg and scratch.txt, and deletes scratch.txt. It resumes.
Expected: the desktop's files keep their names, and mine.dwg is beside them.
The files are large. A small one is stored in the log, and so appears offline as a conflict copy, which a rename takes along.
Control: the laptop is paused before the desktop saves, so its index lacks those files too.
"""
from harness import *

IS_CONTROL = sys.argv[1:] == ["control"]
CAPTURE_DELAY_SECONDS = 4
FILE_BYTES = 300_000


def test_rename(cluster, laptop, desktop):
    laptop.run_command("folder", "on-demand", "a")
    cluster.wait_for_sync()
    if IS_CONTROL:
        laptop.run_command("pause")
    colleague_files = {"plan.dwg": os.urandom(FILE_BYTES), "notes.txt": os.urandom(FILE_BYTES)}
    for name, content in colleague_files.items():
        write_file(desktop.root / name, content)
    desktop.run_command("wait", "--until", "acknowledged")
    if not IS_CONTROL:
        cluster.wait_for_sync()
        laptop.run_command("pause")
    check_equal("files on the laptop", read_tree(laptop.root), {})
    write_file(laptop.root / "plan.dwg", b"plan of the laptop")
    write_file(laptop.root / "notes.txt", b"notes of the laptop")
    time.sleep(CAPTURE_DELAY_SECONDS)
    (laptop.root / "plan.dwg").rename(laptop.root / "mine.dwg")
    (laptop.root / "notes.txt").rename(laptop.root / "scratch.txt")
    time.sleep(CAPTURE_DELAY_SECONDS)
    (laptop.root / "scratch.txt").unlink()
    time.sleep(CAPTURE_DELAY_SECONDS)
    laptop.run_command("resume")
    cluster.wait_for_sync()
    check_equal("files on the desktop", read_tree(desktop.root), {**colleague_files, "mine.dwg": b"plan of the laptop"})


run_scenario(test_rename)
