"""Renames and deletes that a running daemon sees while its rebuild waits for the servers must be published on its return."""
from harness import *

IS_CONTROL = sys.argv[1:] == ["control"]


def test_changes_during_offline_rebuild(cluster, laptop, office):
    for name in ("obsolete.dwg", "edited.dwg", "Draft/plan.dwg"):
        write_file(laptop.root / name, f"{name} version 1".encode())
    cluster.wait_for_sync()
    time.sleep(3)
    laptop.run_command("pause")
    laptop.stop_daemon()
    if not IS_CONTROL:
        # The documented move of a working copy to another disk gives every file a new inode.
        copy = laptop.root.with_name("copy")
        subprocess.run(["cp", "-a", laptop.root, copy], check=True)
        shutil.rmtree(laptop.root)
        copy.rename(laptop.root)
    cluster.run_command("cluster", "up", cluster.directory, check=False)
    time.sleep(45)

    (laptop.root / "obsolete.dwg").unlink()
    (laptop.root / "Draft").rename(laptop.root / "Final")
    write_file(laptop.root / "edited.dwg", b"version 2")
    time.sleep(5)
    (laptop.root / "edited.dwg").unlink()
    time.sleep(10)
    laptop.run_command("resume")
    cluster.wait_for_sync()
    time.sleep(5)
    cluster.wait_for_sync()
    for device in (laptop, office):
        check_equal(f"files on {device.name}", read_tree(device.root), {"Final/plan.dwg": b"Draft/plan.dwg version 1"})


run_scenario(test_changes_during_offline_rebuild)
