"""A move to the trash in the mount must move all of the directory, or fail and change nothing. Needs fuse3.

Promise: docs/on-demand.md: "A move to the trash or another ignored path downloads them first".
Steps: the laptop has a cache of 2M and a slow link. In the mount, its user moves Scans, with 14 absent files of 1 MB,
to .Trash-0. The downloads take about 2 minutes.
Expected: the trash has 14 files, and Scans is gone from the desktop.
Got: the rename succeeds, but the cache has evicted the first downloads. The trash lacks them, and Scans stays with
them on every device.
Control: the cache is 50M.
"""
import contextlib

from harness import *

IS_CONTROL = sys.argv[1:] == ["control"]
FILE_COUNT = 14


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


def test_trash(cluster, laptop, desktop):
    with open(laptop.home / "device.conf", "a") as settings:
        settings.write("download_limit = 1 Mbit/s\n")
    laptop.run_command("folder", "on-demand", "a", "--cache", "50M" if IS_CONTROL else "2M")
    for index in range(FILE_COUNT):
        write_file(desktop.root / f"Scans/{index}.e57", os.urandom(1_000_000))
    cluster.wait_for_sync()
    trashed_count = FILE_COUNT
    with mount_folder(laptop) as mount_point:
        (mount_point / ".Trash-0").mkdir()
        try:
            (mount_point / "Scans").rename(mount_point / ".Trash-0/Scans")
        except OSError as error:
            print("the rename failed:", error)
            trashed_count = 0
    cluster.wait_for_sync()
    check_equal("files in the trash", len(read_tree(laptop.root / ".Trash-0")), trashed_count)
    check_equal("files on the desktop", len(read_tree(desktop.root)), FILE_COUNT - trashed_count)


run_scenario(test_trash)
