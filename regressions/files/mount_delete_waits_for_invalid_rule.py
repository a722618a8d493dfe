"""In the mount, a renamed file can be deleted while `.fletteignore` is invalid. Needs fuse3.

Promise: OD14, and docs/working-copy.md: an invalid line only makes new files wait.
Steps: the laptop saves `.fletteignore` in another encoding than UTF-8. In the mount it renames a file that it has never read,
and deletes it. With --control, `.fletteignore` is valid.
Expected: the delete succeeds within 30 s.
Got: it blocks for 60 s and fails with EIO.
"""
from harness import *
from mount_harness import mount_folder


def test_delete(cluster, laptop, desktop):
    laptop.run_command("folder", "on-demand", "a")
    write_file(desktop.root / "a.txt", b"unread")
    cluster.wait_for_sync()
    with mount_folder(laptop) as mount_point:
        (mount_point / "a.txt").touch()
        write_file(laptop.root / ".fletteignore", "Gårdsrom/\n".encode("utf-8" if "--control" in sys.argv else "latin-1"))
        time.sleep(3)
        start_seconds = time.monotonic()
        result = subprocess.run(["bash", "-ec", "mv a.txt b.txt; rm b.txt"], cwd=mount_point, check=False)
        check_equal("exit code of the delete", result.returncode, 0)
        check_equal("it took under 30 s", time.monotonic() - start_seconds < 30, True)
        check_equal("the mount is still there", os.path.ismount(mount_point), True)


run_scenario(test_delete)
