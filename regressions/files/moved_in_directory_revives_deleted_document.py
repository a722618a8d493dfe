"""A document that was deleted during a stop must not return when a directory is moved into the folder after the start.

Promise: BR4, and docs/working-copy.md: an unread version returns only if a file of its type was created in the same stop.
Steps: a colleague saves Facade/a.psd, which nobody reads on the laptop. The laptop's daemon stops, its user deletes the file, and the
daemon starts and publishes the delete. The user then moves Textures/, with a .psd file from before all this, into the folder.
With --control, the directory is copied.
Expected: Facade/a.psd stays deleted.
"""
from harness import *

DOCUMENT_PATH = "Facade/a.psd"


def test_move(cluster, laptop, desktop):
    outside_directory = cluster.temporary_directory / "Textures"
    write_file(outside_directory / "brick.psd", b"brick")
    write_file(desktop.root / DOCUMENT_PATH, b"base")
    cluster.wait_for_sync()
    read_file(laptop.root / DOCUMENT_PATH)
    write_file(desktop.root / DOCUMENT_PATH, b"colleague")
    cluster.wait_for_sync()

    laptop.stop_daemon()
    (laptop.root / DOCUMENT_PATH).unlink()
    cluster.start_nodes()
    cluster.wait_for_sync()
    if (desktop.root / DOCUMENT_PATH).exists():
        raise RuntimeError(f"the delete of {DOCUMENT_PATH} was not published")

    if "--control" in sys.argv:
        shutil.copytree(outside_directory, laptop.root / "Textures")
    else:
        outside_directory.rename(laptop.root / "Textures")
    cluster.wait_for_sync()
    wait_until((desktop.root / DOCUMENT_PATH).exists, 5)
    for device in cluster.devices:
        check_equal(f"files on {device.name}", read_tree(device.root), {"Textures/brick.psd": b"brick"})


run_scenario(test_move)
