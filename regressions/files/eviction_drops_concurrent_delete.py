"""A delete or rename in the mount that succeeds during an eviction must be published. Needs fuse3.

Promise: docs/on-demand.md: a deleted file "is deleted for everyone"; a change in the mount is a change of the working
copy. An eviction by the cache limit runs the same code as `flette free`.
Steps: the laptop has 1,500 files. While `flette free` evicts them, its user deletes (`delete`) or renames (`rename`)
one after another in the mount.
Expected: no name whose call succeeded is on the desktop.
Got: some deleted files stay on every device, and some renamed files have both names.
Control: `flette free` ends before the first call.
"""
import contextlib
import random

from harness import *

IS_CONTROL = sys.argv[-1] == "control"
IS_RENAME = "rename" in sys.argv[1:]
FILE_COUNT = 1500
CHANGE_COUNT = 300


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


def test_changes(cluster, laptop, desktop):
    laptop.run_command("folder", "on-demand", "a")
    names = [f"Sheets/{index}.txt" for index in range(FILE_COUNT)]
    for name in names:
        write_file(desktop.root / name, name.encode())
    cluster.wait_for_sync()
    laptop.run_command("pin", "a/Sheets")
    changed_names = []
    with mount_folder(laptop) as mount_point:
        eviction = subprocess.Popen([os.environ["FLETTE_BINARY"], "free", "a/Sheets", "--home", laptop.home],
                                    stdout=subprocess.DEVNULL)
        if IS_CONTROL:
            eviction.wait()
        else:
            wait_until(lambda: len(os.listdir(laptop.root / "Sheets")) < FILE_COUNT, 30, 0.001)
        for name in random.sample(names, CHANGE_COUNT):
            with contextlib.suppress(OSError):
                if IS_RENAME:
                    (mount_point / name).rename(mount_point / name.replace("/", "/old "))
                else:
                    (mount_point / name).unlink()
                changed_names.append(name)
        eviction.wait()
        cluster.wait_for_sync()
    print("successful calls:", len(changed_names))
    check_equal("former names on the desktop", [name for name in changed_names if (desktop.root / name).exists()], [])


run_scenario(test_changes)
