"""In the mount, an overwrite of a never-fetched file is a conflict, also after a touch, an append or a rename. Needs fuse3.

Promise: BR3, and docs/on-demand.md: so it is if a program first opens, renames or deletes the file without reading it.
Steps: each case runs in its own directory, whose file the laptop has never fetched. No command reads it.
With --control, the overwrite has no preceding command.
Expected: the colleague's working copy still has the colleague's bytes.
"""
from harness import *
from mount_harness import mount_folder

COMMANDS_BY_CASE = {
    "touch": "touch a.txt; echo laptop > a.txt",
    "append": "echo line >> a.txt; echo laptop > a.txt",
    "captured_append": "echo line >> a.txt; sleep 2; echo line >> a.txt; echo laptop > a.txt",
    "extension": "truncate -s +1 a.txt; echo laptop > a.txt",
    "rename": "mv a.txt b.txt; echo laptop > b.txt",
    "new_type": "mv a.txt b.md; echo laptop > b.md",
    "overwriting_rename": "echo own > b.txt; sleep 2; mv a.txt b.txt; echo laptop > b.txt",
    "rename_and_delete": "mv a.txt b.txt; rm b.txt; echo laptop > b.txt",
    "deleted_backup": "mv a.txt a.bak; rm a.bak; echo laptop > a.txt",
    "later_rename": "touch a.txt; echo laptop > a.txt; mv a.txt b.txt",
}


def test_overwrites(cluster, laptop, desktop):
    laptop.run_command("folder", "on-demand", "a")
    for case_name in COMMANDS_BY_CASE:
        write_file(desktop.root / case_name / "a.txt", f"colleague's {case_name}".encode())
    cluster.wait_for_sync()
    with mount_folder(laptop) as mount_point:
        for case_name, command in COMMANDS_BY_CASE.items():
            subprocess.run(["bash", "-ec", "echo laptop > a.txt" if "--control" in sys.argv else command],
                           cwd=mount_point / case_name, check=True)
        cluster.wait_for_sync()
    for case_name in COMMANDS_BY_CASE:
        contents = read_tree(desktop.root / case_name).values()
        check_equal(f"the unread version survives the {case_name}", any(b"colleague" in content for content in contents), True)


run_scenario(test_overwrites)
