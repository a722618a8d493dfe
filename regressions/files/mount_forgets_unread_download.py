"""In the mount, an overwrite conflicts with a version that was downloaded only for a rename. Needs fuse3.

Promise: BR3, and docs/on-demand.md: an overwrite conflicts also "if a program first opens, renames, deletes or appends to it without reading it".
Steps: the laptop renames a colleague's absent file in the mount, and no program reads it. Then, by directory:
the file is evicted; the colleague changes its mode; the mount is started again. The laptop overwrites the file in the mount.
Expected: both versions survive, as a conflict.
Got: the unread version is replaced, with no conflict.
With --control nothing happens between the rename and the overwrite.
"""
from harness import *
from mount_harness import mount_folder

IS_CONTROL = "--control" in sys.argv
DIRECTORY_NAMES = ("eviction", "chmod", "remount")


def test_saves(cluster, laptop, desktop):
    laptop.run_command("folder", "on-demand", "a")
    for name in DIRECTORY_NAMES:
        write_file(desktop.root / name / "a.txt", b"unread")
    cluster.wait_for_sync()
    with contextlib.ExitStack() as stack:
        mount_point = stack.enter_context(mount_folder(laptop))
        for name in DIRECTORY_NAMES:
            (mount_point / name / "a.txt").rename(mount_point / name / "b.txt")
        cluster.wait_for_sync()
        if not IS_CONTROL:
            laptop.run_command("free", "a/eviction")
            (desktop.root / "chmod/b.txt").chmod(0o600)
            cluster.wait_for_sync()
        for name in DIRECTORY_NAMES:
            if name == "remount" and not IS_CONTROL:
                stack.close()
                stack.enter_context(mount_folder(laptop))
            write_file(mount_point / name / "b.txt", b"laptop's save")
        cluster.wait_for_sync()
    for name in DIRECTORY_NAMES:
        check_equal(f"contents after {name}", sorted(read_tree(desktop.root / name).values()), [b"laptop's save", b"unread"])


run_scenario(test_saves)
