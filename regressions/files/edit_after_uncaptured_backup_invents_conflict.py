"""An edit after a restore replaces its base, also if the backup had an uncaptured rename of its directory. Usage: SCRIPT [--control]

Promise: BR2 (an edit that was made after seeing a version replaces it without a conflict), RC14.
Steps: while the laptop's daemon is stopped, Draft is renamed to Review and the home is backed up. The daemon publishes the rename, and a
colleague renames Review to Final. The backup is restored, and the user edits Review/0.txt before the daemon starts.
Expected: Final/0.txt has the edit. Got: a conflict between the edit and the version that it replaced.
Control: the daemon publishes the rename before the backup.
"""
from harness import *

is_control = bool({"control", "--control"} & set(sys.argv[1:]))


def test_edit_after_restore(cluster, laptop, desktop):
    contents_by_name = {f"{index}.txt": f"version of {index}".encode() for index in range(3)}
    for name, content in contents_by_name.items():
        write_file(desktop.root / "Draft" / name, content)
    cluster.wait_for_sync(120)
    time.sleep(2)
    laptop.stop_daemon()
    (laptop.root / "Draft").rename(laptop.root / "Review")
    if is_control:
        cluster.start_nodes()
        cluster.wait_for_sync(120)
        laptop.stop_daemon()
    backup = cluster.temporary_directory / "backup"
    subprocess.run(["cp", "-a", laptop.home, backup], check=True)
    cluster.start_nodes()
    cluster.wait_for_sync(120)
    (desktop.root / "Review").rename(desktop.root / "Final")
    cluster.wait_for_sync(120)

    laptop.stop_daemon()
    shutil.rmtree(laptop.home)
    subprocess.run(["cp", "-a", backup, laptop.home], check=True)
    time.sleep(1)
    contents_by_name["0.txt"] = b"edit after the restore"
    write_file(laptop.root / "Review" / "0.txt", contents_by_name["0.txt"])
    cluster.start_nodes()
    for _ in range(2):
        cluster.wait_for_sync(120)
    for device in cluster.devices:
        check_equal(f"files on {device.name}", read_tree(device.root), {f"Final/{name}": content for name, content in contents_by_name.items()})


run_scenario(test_edit_after_restore)
