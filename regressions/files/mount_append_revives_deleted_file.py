"""In the mount, a file that is appended to and then deleted or renamed does not return. Needs fuse3.

Promise: BR2, BR4 and OD14.
Steps: in 60 directories, 10 at a time, the laptop appends a line to a file that it has never fetched, and then deletes it
or renames it to another extension. No colleague changes anything. With --control, it reads the file first.
Expected: no directory has `a.txt`.
Got: some have it again on both devices, without the appended line.
"""
from concurrent.futures import ThreadPoolExecutor

from harness import *
from mount_harness import mount_folder

COMMANDS_BY_DIRECTORY = {
    f"{case_name}{index}": command
    for index in range(30)
    for case_name, command in (("deleted", "rm a.txt"), ("renamed", "mv a.txt a.txt.1"))
}


def change_file(directory):
    prefix = "cat a.txt > /dev/null; " if "--control" in sys.argv else ""
    subprocess.run(["bash", "-ec", f"{prefix}echo line >> a.txt; {COMMANDS_BY_DIRECTORY[directory.name]}"], cwd=directory, check=True)


def test_appends(cluster, laptop, desktop):
    laptop.run_command("folder", "on-demand", "a")
    for name in COMMANDS_BY_DIRECTORY:
        write_file(desktop.root / name / "a.txt", name.encode())
    cluster.wait_for_sync()
    with mount_folder(laptop) as mount_point, ThreadPoolExecutor(10) as executor:
        list(executor.map(change_file, [mount_point / name for name in COMMANDS_BY_DIRECTORY]))
        cluster.wait_for_sync()
    check_equal("revived files", {path: content for path, content in read_tree(desktop.root).items() if path.endswith("/a.txt")}, {})


run_scenario(test_appends)
