"""A stale file of an incremental mirror changes nothing, also if it was once saved again with unchanged content.

Promise: CO4, CO18, BR9, BR13.
Steps: `rsync -a` mirrors the laptop's working copy. The laptop saves three files again with unchanged content, which only changes their
modification times, and the mirror's next run copies them seconds later. The desktop has edited `offline_edit.txt` before that while paused,
and resumes. It also edits `later_edit.txt` and deletes `deleted.txt`. Then the mirror reads `.flette`.
The laptop loses its working copy and its index, and its daemon starts on the mirror.
Expected: every device keeps the desktop's two edits and its delete, with no conflict.
Got: version 1 replaces the edit of `offline_edit.txt` with no conflict, `later_edit.txt` conflicts with version 1, and `deleted.txt` returns.
Control (--control): the laptop does not save the files again.
"""
from harness import *

PATHS = ("offline_edit.txt", "later_edit.txt", "deleted.txt")


def run_rsync(source, target, *options):
    result = subprocess.run(["rsync", "-a", "--delete", *options, f"{source}/", f"{target}/"], check=False)
    # 24 means that a source file has vanished.
    if result.returncode not in (0, 24):
        raise RuntimeError(f"rsync exited with {result.returncode}")


def start_on_mirror(cluster, laptop, desktop):
    mirror = cluster.temporary_directory / "mirror"
    for path in PATHS:
        write_file(laptop.root / path, f"version 1 of {path}".encode())
    cluster.wait_for_sync()
    time.sleep(3)
    run_rsync(laptop.root, mirror)
    desktop.run_command("pause")
    write_file(desktop.root / "offline_edit.txt", b"version 2, offline")
    time.sleep(4)
    if "--control" not in sys.argv:
        for path in PATHS:
            write_file(laptop.root / path, read_file(laptop.root / path))
    laptop.run_command("wait", "--until", "acknowledged")
    time.sleep(2)
    run_rsync(laptop.root, mirror, "--exclude=/.flette")
    desktop.run_command("resume")
    cluster.wait_for_sync()
    write_file(desktop.root / "later_edit.txt", b"version 2, later")
    (desktop.root / "deleted.txt").unlink()
    cluster.wait_for_sync()
    expected_tree = {"later_edit.txt": b"version 2, later", "offline_edit.txt": b"version 2, offline"}
    check_equal("files of the laptop before its loss", read_tree(laptop.root), expected_tree)
    time.sleep(2)
    run_rsync(laptop.root / ".flette", mirror / ".flette")
    laptop.stop_daemon()
    shutil.rmtree(laptop.root)
    shutil.rmtree(laptop.home / "state")
    mirror.rename(laptop.root)
    cluster.start_nodes()
    cluster.wait_for_sync()
    for device in (laptop, desktop):
        check_equal(f"files of {device.name}", read_tree(device.root), expected_tree)


run_scenario(start_on_mirror)
