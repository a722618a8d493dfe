"""A colleague's delete of a file must follow the renames of its directories, also if one of these is replaced later.

Promise: WC21: a concurrent delete follows its directory's rename. CO4: only users change the tree.
Steps: the desktop is paused, and deletes Draft/Sheets/a.txt. The laptop renames Draft to Final, which is acknowledged. Then:
  subdirectory: it moves Final/Sheets into New, deletes Final, and renames New to it.
  merge: it moves all entries of Final into New, removes Final, and renames New to it.
No command of the laptop names the deleted file. With --control, the directory is named Final from the start.
Expected: after the desktop resumes, no device has a.txt. On the bug, it returns as Final/Sheets/a.txt on both.
"""
from harness import *

COMMAND_BY_CASE = {
    "subdirectory": "mv Final/Sheets New; rm -r Final; mv New Final",
    "merge": "mv Final/* New; rmdir Final; mv New Final",
}


def test_concurrent_delete(cluster, laptop, desktop):
    initial_name = "Final" if "--control" in sys.argv else "Draft"
    for case_name in COMMAND_BY_CASE:
        for path in ("New/notes.txt", *(f"{initial_name}/{name}" for name in ("plan.txt", "Sheets/a.txt", "Sheets/b.txt"))):
            write_file(laptop.root / case_name / path, f"{case_name}/{path}".encode())
    cluster.wait_for_sync()
    desktop.call_api("POST", "pause")
    for case_name in COMMAND_BY_CASE:
        (desktop.root / case_name / initial_name / "Sheets/a.txt").unlink()
        (laptop.root / case_name / initial_name).rename(laptop.root / case_name / "Final")
    time.sleep(3)
    laptop.run_command("wait", "--until", "acknowledged", "--timeout", 60)
    for case_name, command in COMMAND_BY_CASE.items():
        subprocess.run(["bash", "-ec", command], cwd=laptop.root / case_name, check=True)
    time.sleep(3)
    laptop.run_command("wait", "--until", "acknowledged", "--timeout", 60)
    desktop.call_api("POST", "resume")
    cluster.wait_for_sync()
    time.sleep(3)
    cluster.wait_for_sync()
    for case_name in COMMAND_BY_CASE:
        for device in cluster.devices:
            paths = list(read_tree(device.root / case_name))
            print(f"{case_name} on {device.name}: {paths}")
            check_equal(f"paths of the deleted file in {case_name} on {device.name}",
                        [path for path in paths if path.endswith("/a.txt")], [])


run_scenario(test_concurrent_delete)
