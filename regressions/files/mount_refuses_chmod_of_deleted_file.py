"""In the mount, the attributes of a deleted file can be set through its descriptor. Needs fuse3.

Promise: docs/on-demand.md: the mount shows every file to ordinary applications.
Steps: a program opens a file, deletes it, and creates another with its name. It calls fchmod, fchown and futimens on the first.
Expected: they succeed, and change only the deleted file.
Got: ENOENT.
"""
from harness import *
from mount_harness import mount_folder


def test_attributes_of_deleted_file(cluster, laptop, desktop):
    laptop.run_command("folder", "on-demand", "a")
    with mount_folder(laptop) as mount_point:
        file = mount_point / "scratch.dat"
        write_file(file, b"first")
        with file.open("r+b") as deleted_file:
            file.unlink()
            write_file(file, b"second")
            before = (laptop.root / file.name).stat()
            os.fchmod(deleted_file.fileno(), 0o700)
            os.fchown(deleted_file.fileno(), -1, os.getgid())
            os.utime(deleted_file.fileno(), (1000, 1000))
            status = os.fstat(deleted_file.fileno())
            check_equal("mode and time of the deleted file", (status.st_mode & 0o777, status.st_mtime), (0o700, 1000))
        after = (laptop.root / file.name).stat()
        check_equal("mode and time of the new file", (after.st_mode, after.st_mtime_ns), (before.st_mode, before.st_mtime_ns))
    cluster.wait_for_sync()
    check_equal("files on the desktop", read_tree(desktop.root), {"scratch.dat": b"second"})


run_scenario(test_attributes_of_deleted_file)
