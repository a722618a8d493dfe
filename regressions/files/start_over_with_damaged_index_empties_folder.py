"""Starting over deletes nothing elsewhere, also if the index is damaged or only its database files were removed.

Promise: CO4 ("No [...] damaged index [...] changes the tree"), CO15. docs/recovery.md, Lost index.

Arguments: `removed` (default) or `corrupt`; then optionally `--control`, which removes all of `state/`.

Steps: a folder has 150 files. The daemon is stopped.
  removed: its user runs `rm state/*.db; rm -r Projects/*`.
  corrupt: a disk fault zeroes the databases, and the file system check moves the directories to `lost+found`.
The daemon starts.
Expected: both devices have the 150 files.
Got: they are deleted on every device.
"""
from harness import *

is_control = "--control" in sys.argv[1:]
is_corrupt = "corrupt" in sys.argv[1:]
FILE_COUNT = 150


def start_over(cluster, laptop, desktop):
    for index in range(FILE_COUNT):
        write_file(desktop.root / f"Building-{index % 3}/{index}.dwg", b"plan %d" % index)
    cluster.wait_for_sync()
    laptop.stop_daemon()
    for database in (laptop.home / "state").glob("*.db"):
        if is_corrupt:
            database.write_bytes(bytes(database.stat().st_size))
        else:
            database.unlink()
    if is_control:
        shutil.rmtree(laptop.home / "state")
    for directory in laptop.root.glob("Building-*"):
        shutil.rmtree(directory)
    cluster.start_nodes()
    cluster.wait_for_sync()
    for device in (laptop, desktop):
        check_equal(f"{device.name}: file count", len(read_tree(device.root)), FILE_COUNT)


run_scenario(start_over)
