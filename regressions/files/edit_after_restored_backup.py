"""An edit of an up-to-date file, between the restore of a device's home and its next start, is no conflict."""
from harness import *

IS_CONTROL = "control" in sys.argv


def test_edit_after_restore(cluster, laptop, desktop):
    write_file(laptop.root / "plan.dwg", b"version 1")
    cluster.wait_for_sync()
    laptop.stop_daemon()
    backup = cluster.temporary_directory / "backup"
    shutil.copytree(laptop.home, backup, symlinks=True)
    cluster.start_nodes()
    write_file(desktop.root / "other.dwg", b"other")
    cluster.wait_for_sync()

    laptop.stop_daemon()
    if not IS_CONTROL:
        shutil.rmtree(laptop.home)
        backup.rename(laptop.home)
    write_file(laptop.root / "plan.dwg", b"version 2")
    cluster.start_nodes()
    cluster.wait_for_sync()
    cluster.wait_for_sync()
    for device in cluster.devices:
        check_equal(f"tree of {device.name}", read_tree(device.root), {"other.dwg": b"other", "plan.dwg": b"version 2"})


run_scenario(test_edit_after_restore)
