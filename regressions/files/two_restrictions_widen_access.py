"""A file that a colleague renames to another's name is not readable by that file's local group. Needs root.

Promise: WC2, and docs/working-copy.md: one that is renamed over another keeps the local restrictions of both, and is owner-only if those differ.
Steps: on the laptop, `a.txt` and `b.txt` have mode 0640 and different groups. The desktop runs each command below in its own directory.
In two of them, the laptop has freed both files before, and in the last `a.txt`. It pins them afterwards. With --control, it frees none and each command is `mv a.txt b.txt`.
Expected: each content is readable by no group but its former one.
Got: the other group can read it; after the rename to `b.bak` in about half of the runs.
"""
from harness import *

GROUP_IDS_BY_NAME = {"a.txt": 61001, "b.txt": 61002}
COMMANDS_BY_CASE = {
    "backup": "mv b.txt b.bak; mv a.txt b.txt",
    "evicted_overwrite": "mv a.txt b.txt",
    "evicted_exchange": "mv a.txt t; mv b.txt a.txt; mv t b.txt",
    "evicted_after_delete": "rm b.txt; sleep 3; mv a.txt b.txt",
}
IS_CONTROL = "--control" in sys.argv


def test_renames(cluster, laptop, desktop):
    laptop.run_command("folder", "on-demand", "a")
    paths = [f"{case_name}/{name}" for case_name in COMMANDS_BY_CASE for name in GROUP_IDS_BY_NAME]
    for path in paths:
        write_file(desktop.root / path, path.encode())
    cluster.wait_for_sync()
    for path in paths:
        laptop.run_command("pin", f"a/{path}")
        os.chown(laptop.root / path, -1, GROUP_IDS_BY_NAME[Path(path).name])
        (laptop.root / path).chmod(0o640)
    cluster.wait_for_sync()
    if not IS_CONTROL:
        for path in paths[2:-1]:
            laptop.run_command("free", f"a/{path}")
    for case_name, command in COMMANDS_BY_CASE.items():
        subprocess.run(["bash", "-ec", "mv a.txt b.txt" if IS_CONTROL else command], cwd=desktop.root / case_name, check=True)
    cluster.wait_for_sync()
    laptop.run_command("pin", "a")
    for path, content in read_tree(laptop.root).items():
        status = (laptop.root / path).stat()
        foreign_mask = 0o007 if status.st_gid == GROUP_IDS_BY_NAME[Path(content.decode()).name] else 0o077
        check_equal(f"foreign access to {path} (group {status.st_gid}, formerly {content.decode()})", oct(status.st_mode & foreign_mask), "0o0")


run_scenario(test_renames)
