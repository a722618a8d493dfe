"""In the mount, the rename of a never-fetched file must not make ordinary changes at its name conflicts. Needs fuse3.

Promise: BR2, and the mount gives the result of a full working copy.
Steps: each case runs in its own directory, whose two files the laptop has never fetched. Nobody else changes them.
  archive, shift, exchange: only renames, of which a later one takes the name that an earlier one has vacated.
  undo:                     a rename and its reverse. 4 s later the file is read and edited.
  fileinput, filter:        the file is renamed to a backup, which is read, edited and written to the former name.
With --control, the files are read first.
Expected: no conflict, and the colleague gets the files that the same commands give in a plain directory.
"""
from harness import *
from mount_harness import mount_folder

COMMANDS_BY_CASE = {
    "archive": "mkdir old; mv a.txt old/; mv b.txt a.txt",
    "shift": "mv b.txt c.txt; mv a.txt b.txt",
    "exchange": "mv a.txt t; mv b.txt a.txt; mv t b.txt",
    "undo": "mv a.txt c.txt; mv c.txt a.txt; sleep 4; sed -i s/first/edited/ a.txt",
    "fileinput": "python3 -c \"import fileinput; [print(line.upper()) for line in fileinput.input('a.txt', inplace=True)]\"",
    "filter": "mv a.txt a.orig; sed s/first/edited/ a.orig > a.txt; rm a.orig",
}


def test_renames(cluster, laptop, desktop):
    laptop.run_command("folder", "on-demand", "a")
    expected_root = cluster.temporary_directory / "expected"
    for case_name in COMMANDS_BY_CASE:
        for root in (desktop.root, expected_root):
            write_file(root / case_name / "a.txt", f"first of {case_name}".encode())
            write_file(root / case_name / "b.txt", f"second of {case_name}".encode())
    cluster.wait_for_sync()
    with mount_folder(laptop) as mount_point:
        if "--control" in sys.argv:
            read_tree(mount_point)
        for case_name, command in COMMANDS_BY_CASE.items():
            for root in (mount_point, expected_root):
                subprocess.run(["bash", "-ec", command], cwd=root / case_name, check=True)
        cluster.wait_for_sync()
    check_equal("conflicts", desktop.list_conflict_paths(), [])
    for case_name in COMMANDS_BY_CASE:
        check_equal(f"files of {case_name}", read_tree(desktop.root / case_name), read_tree(expected_root / case_name))


run_scenario(test_renames)
