"""A directory that is renamed between the restore of a device's home and its next start revives no version."""
from harness import *

IS_CONTROL = "control" in sys.argv


def test_rename_after_restore(cluster, laptop, desktop):
    for name in ("replaced.dwg", "deleted.dwg", "kept.dwg", "details/door.dwg"):
        write_file(laptop.root / "Draft" / name, name.encode())
    cluster.wait_for_sync()
    time.sleep(3)
    laptop.stop_daemon()
    backup = cluster.temporary_directory / "backup"
    shutil.copytree(laptop.home, backup, symlinks=True)
    cluster.start_nodes()
    write_file(desktop.root / "Draft/replaced.dwg", b"new")
    write_file(desktop.root / "Draft/later/added.dwg", b"added")
    (desktop.root / "Draft/deleted.dwg").unlink()
    cluster.wait_for_sync()

    laptop.stop_daemon()
    if not IS_CONTROL:
        shutil.rmtree(laptop.home)
        backup.rename(laptop.home)
    (laptop.root / "Draft").rename(laptop.root / "Final")
    cluster.start_nodes()
    cluster.wait_for_sync()
    cluster.wait_for_sync()
    expected = {"Final/replaced.dwg": b"new", "Final/kept.dwg": b"kept.dwg", "Final/details/door.dwg": b"details/door.dwg",
                "Final/later/added.dwg": b"added"}
    for device in cluster.devices:
        check_equal(f"tree of {device.name}", read_tree(device.root), expected)
        check_equal(f"old name on {device.name}", (device.root / "Draft").exists(), False)


run_scenario(test_rename_after_restore)
