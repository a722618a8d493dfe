"""The files of a directory that replaces another must not overwrite those that a colleague has renamed, also after a crash.

Promise: WC22, BR4: a renamed entry survives a concurrent delete at its new path.
Steps: the desktop is paused, and renames Current to Archive. The laptop writes files of the same names into the synced
directory Next, deletes Current, and renames Next to it. Its daemon is killed soon afterwards, and started again.
The cases are 50 ms apart, to vary the time until the kill. With --control, there is no kill. With --sigterm, it is an orderly stop.
Expected: Archive has the old files, and Current the new ones. On the bug, new files replace those in Archive, and Current lacks them.
"""
from harness import *

CASE_COUNT = 40
FILE_PATHS = ("a.txt", "b.txt", "Sheets/c.txt")


def test_replacement(cluster, laptop, desktop):
    case_names = [f"case{index:02}" for index in range(CASE_COUNT)]
    for case_name in case_names:
        write_file(laptop.root / case_name / "Next/notes.txt", b"notes")
        for path in FILE_PATHS:
            write_file(laptop.root / case_name / "Current" / path, f"old {path}".encode())
    cluster.wait_for_sync()
    desktop.call_api("POST", "pause")
    for case_name in case_names:
        (desktop.root / case_name / "Current").rename(desktop.root / case_name / "Archive")
    time.sleep(3)
    for case_name in case_names:
        directory = laptop.root / case_name
        for path in FILE_PATHS:
            write_file(directory / "Next" / path, f"new version of {path}".encode())
        shutil.rmtree(directory / "Current")
        (directory / "Next").rename(directory / "Current")
        time.sleep(0.05)
    if "--control" not in sys.argv:
        laptop.stop_daemon(signal.SIGTERM if "--sigterm" in sys.argv else signal.SIGKILL)
        cluster.start_nodes()
    time.sleep(3)
    laptop.run_command("wait", "--until", "acknowledged", "--timeout", 60)
    desktop.call_api("POST", "resume")
    cluster.wait_for_sync()
    time.sleep(3)
    cluster.wait_for_sync()
    expected_tree = {"Current/notes.txt": b"notes"}
    for path in FILE_PATHS:
        expected_tree[f"Archive/{path}"] = f"old {path}".encode()
        expected_tree[f"Current/{path}"] = f"new version of {path}".encode()
    for device in cluster.devices:
        trees_by_case = {case_name: read_tree(device.root / case_name) for case_name in case_names}
        wrong_cases = [case_name for case_name, tree in trees_by_case.items() if tree != expected_tree]
        if not check_equal(f"cases with a wrong tree on {device.name}", wrong_cases, []):
            print(f"{wrong_cases[0]}: {trees_by_case[wrong_cases[0]]}")


run_scenario(test_replacement)
