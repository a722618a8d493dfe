"""A save through a temporary file that rests for 3 s counts as a choice in the file's conflict.

Promise: WC15, WC21, BR2, BR4.
Steps: three files each have a conflict between the office and the laptop. The office is paused. It deletes its own
version of the first, deletes the directory of the second, and renames the third. The laptop saves each: it writes
`plan.txt.new`, and renames it over `plan.txt` 3 s later. The office resumes.
Expected: the first two have only the laptop's save. The third is still in conflict.
Got: the first has three versions: the save, the laptop's version that it replaced, and the one that the office deleted.
The second has the deleted one too. The third is two files without a conflict.
--control: the rename follows at once.
"""
from harness import *

IS_CONTROL = "--control" in sys.argv[1:]
DIRECTORY_NAMES = ("version_deleted", "directory_deleted", "renamed")


def test_slow_save(cluster, office, laptop):
    for name in DIRECTORY_NAMES:
        write_file(office.root / name / "plan.txt", b"base")
    cluster.wait_for_sync()
    office.run_command("pause")
    for name in DIRECTORY_NAMES:
        write_file(office.root / name / "plan.txt", b"office")
        write_file(laptop.root / name / "plan.txt", b"laptop")
    time.sleep(2)
    office.run_command("resume")
    cluster.wait_for_sync()

    office.run_command("pause")
    (office.root / "version_deleted/plan.txt").unlink()
    shutil.rmtree(office.root / "directory_deleted")
    (office.root / "renamed/plan.txt").rename(office.root / "renamed/final.txt")
    for name in DIRECTORY_NAMES:
        write_file(laptop.root / name / "plan.txt.new", b"second save")
    if not IS_CONTROL:
        time.sleep(3)
    for name in DIRECTORY_NAMES:
        (laptop.root / name / "plan.txt.new").rename(laptop.root / name / "plan.txt")
    time.sleep(4)
    laptop.run_command("wait", "--until", "acknowledged", "--timeout", 60)
    office.run_command("resume")
    cluster.wait_for_sync()

    for device in cluster.devices:
        for name in DIRECTORY_NAMES[:2]:
            check_equal(f"{device.name}: contents of {name}",
                        sorted(read_tree(device.root / name).values()), [b"second save"])
        check_equal(f"{device.name}: conflicts", device.list_conflict_paths(), ["renamed/final.txt"])


run_scenario(test_slow_save)
