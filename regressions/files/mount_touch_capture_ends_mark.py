"""In the mount, an overwrite that follows a touch within milliseconds conflicts with the unread version. Needs fuse3.

Promise: BR3, and docs/on-demand.md: so it is if a program first opens the file without reading it.
Steps: in 150 directories, 10 at a time, the laptop touches a file that it has never fetched, and overwrites it after up to 90 ms.
With --control, it omits the touch.
Expected: each directory of the desktop still has the colleague's bytes.
Got: some have only the overwrite, with no conflict.
"""
from concurrent.futures import ThreadPoolExecutor

from harness import *
from mount_harness import mount_folder

DIRECTORY_NAMES = [str(index) for index in range(150)]


def overwrite_file(directory):
    prefix = "" if "--control" in sys.argv else f"touch a.txt; sleep 0.0{int(directory.name) % 10}; "
    subprocess.run(["bash", "-ec", f"{prefix}echo laptop > a.txt"], cwd=directory, check=True)


def test_overwrites(cluster, laptop, desktop):
    laptop.run_command("folder", "on-demand", "a")
    for name in DIRECTORY_NAMES:
        write_file(desktop.root / name / "a.txt", f"colleague's {name}".encode())
    cluster.wait_for_sync()
    with mount_folder(laptop) as mount_point, ThreadPoolExecutor(10) as executor:
        list(executor.map(overwrite_file, [mount_point / name for name in DIRECTORY_NAMES]))
        cluster.wait_for_sync()
    check_equal("directories without the colleague's version",
                [name for name in DIRECTORY_NAMES if f"colleague's {name}".encode() not in read_tree(desktop.root / name).values()], [])


run_scenario(test_overwrites)
