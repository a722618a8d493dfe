"""Replacing a symbolic link that the user has read and followed in the mount must be no conflict. Needs fuse3.

Promise: README.md: an edit that was made after seeing a version replaces it without a conflict flag.
Steps: the desktop creates the link Current to Rev1. In the mount, the laptop reads the link and a file through it,
and runs `ln -sfn Rev2 Current`.
Expected: Current leads to Rev2 on every device.
Got: a conflict. On the desktop, Current still leads to Rev1.
Control: `flette open` fetches the link first.
"""
import contextlib

from harness import *

IS_CONTROL = sys.argv[1:] == ["control"]


@contextlib.contextmanager
def mount_folder(device):
    """Yields the mount point of folder `a`, and removes the mount afterwards."""
    mount_point = device.cluster.temporary_directory / "mount"
    process = subprocess.Popen([os.environ["FLETTE_BINARY"], "mount", "a", mount_point, "--home", device.home],
                               stdout=subprocess.PIPE, text=True)
    try:
        if "is mounted" not in process.stdout.readline():
            raise RuntimeError("flette mount did not start")
        yield mount_point
    finally:
        subprocess.run(["fusermount3", "-u", "-z", mount_point], check=False)
        process.kill()
        process.wait()


def test_relink(cluster, laptop, desktop):
    laptop.run_command("folder", "on-demand", "a")
    write_file(desktop.root / "Rev1/plan.dwg", b"first")
    write_file(desktop.root / "Rev2/plan.dwg", b"second")
    (desktop.root / "Current").symlink_to("Rev1")
    cluster.wait_for_sync()
    if IS_CONTROL:
        laptop.run_command("open", "a/Current", "--no-launch")
    with mount_folder(laptop) as mount_point:
        check_equal("target in the mount", os.readlink(mount_point / "Current"), "Rev1")
        check_equal("file through the link", read_file(mount_point / "Current/plan.dwg"), b"first")
        subprocess.run(["ln", "-sfn", "Rev2", mount_point / "Current"], check=True)
    cluster.wait_for_sync()
    check_equal("conflicts", desktop.list_conflict_paths(), [])
    check_equal("target on the desktop", os.readlink(desktop.root / "Current"), "Rev2")


run_scenario(test_relink)
