"""In the mount, a save whose backup keeps the document's extension must not replace an unread version. Needs fuse3.

Promise: BR3, and docs/on-demand.md: overwriting a file that you never fetched is a conflict, also "if a program first opens,
renames, deletes or appends to it without reading it".
Steps: in the laptop's mount, a program renames a colleague's file that the laptop has never fetched to a backup, writes the
document, and deletes the backup. The backup is in another directory, has a prefix or an infix, or neither name has an extension.
Expected: each file is a conflict with both contents.
Got: no conflict, and the colleague's content is in no working copy.
Control (--control): each backup's name also ends in `.bak`.
"""
from harness import *
from mount_harness import mount_folder

BACKUP_SUFFIX = ".bak" if "--control" in sys.argv else ""
BACKUP_PATHS_BY_NAME = {"roof.dwg": "Backup/roof.dwg", "plan.dwg": "~plan.dwg", "site.dwg": "site.old.dwg", "README": "tmp4f2a"}


def test_save_over_absent_file(cluster, laptop, desktop):
    laptop.run_command("folder", "on-demand", "a")
    (desktop.root / "Backup").mkdir()
    for name in BACKUP_PATHS_BY_NAME:
        write_file(desktop.root / name, f"colleague's {name}".encode())
    cluster.wait_for_sync()
    with mount_folder(laptop) as mount_point:
        for name, backup_path in BACKUP_PATHS_BY_NAME.items():
            backup_file = mount_point / (backup_path + BACKUP_SUFFIX)
            (mount_point / name).rename(backup_file)
            (mount_point / name).write_bytes(f"laptop's {name}".encode())
            backup_file.unlink()
        cluster.wait_for_sync()
    check_equal("conflicts", desktop.list_conflict_paths(), sorted(BACKUP_PATHS_BY_NAME))
    contents = read_tree(desktop.root).values()
    for name in BACKUP_PATHS_BY_NAME:
        check_equal(f"the colleague's {name} is in the working copy", f"colleague's {name}".encode() in contents, True)
        check_equal(f"the laptop's {name} is in the working copy", f"laptop's {name}".encode() in contents, True)


run_scenario(test_save_over_absent_file)
