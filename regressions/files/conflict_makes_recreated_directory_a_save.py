"""A directory that is created again does not replace the files of a colleague's rename, if another file is in conflict.

Promise: BR4, BR9, WC22.

Argument: optionally `--control`, with which no file is in conflict.

Steps: `Current` has `plan.txt`, and `notes.txt` in conflict. The paused office renames it to `Archive`. The laptop runs
`rm -r Current; mkdir Current`, and writes new files with both names.
Expected: `Archive` has the issued plan, and `Current` the new one.
Got: the new files replace those in `Archive`, and the issued plan leaves every working copy.
"""
from harness import *

IS_CONTROL = "--control" in sys.argv[1:]


def recreate_directory(cluster, office, laptop):
    write_file(office.root / "Current/plan.txt", b"the issued plan")
    write_file(office.root / "Current/notes.txt", b"notes")
    cluster.wait_for_sync()
    if not IS_CONTROL:
        office.run_command("pause")
        for device in (office, laptop):
            write_file(device.root / "Current/notes.txt", device.name.encode())
        laptop.wait_for_state("acknowledged")
        office.run_command("resume")
        cluster.wait_for_sync()
    office.run_command("pause")
    (office.root / "Current").rename(office.root / "Archive")
    time.sleep(3)
    shutil.rmtree(laptop.root / "Current")
    write_file(laptop.root / "Current/plan.txt", b"new plan")
    write_file(laptop.root / "Current/notes.txt", b"new notes")
    time.sleep(3)
    laptop.wait_for_state("acknowledged")
    office.run_command("resume")
    cluster.wait_for_sync()
    for device in (office, laptop):
        check_equal(f"plans of {device.name}",
                    [read_file(device.root / name / "plan.txt") for name in ("Archive", "Current")],
                    [b"the issued plan", b"new plan"])


run_scenario(recreate_directory)
