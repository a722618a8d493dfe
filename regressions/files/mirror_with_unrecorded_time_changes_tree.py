"""A stale entry of an incremental mirror changes nothing, also if no record has its modification time.

Promise: CO4, CO18, BR9, BR13.
Steps: `rsync -a` mirrors the laptop's working copy. The desktop creates three files and three symbolic links. It is paused, and edits one of each.
The laptop receives the links only after that. With its daemon stopped, it saves the files with unchanged content before and after
the mirror's next run. The desktop resumes, edits a second entry of each type and deletes the third. Then the mirror reads `.flette`.
The laptop loses its working copy and its index, and its daemon starts on the mirror.
Expected: every device keeps the desktop's edits and deletes, with no conflict.
Got: version 1 replaces both offline edits with no conflict, conflicts with both later edits, and returns at both deleted paths.
Control (--control): the mirror has no earlier run, so its identity file is newer than every entry.
"""
from harness import *

CASE_NAMES = ("offline_edit", "later_edit", "deleted")


def run_rsync(source, target, *options):
    result = subprocess.run(["rsync", "-a", "--delete", *options, f"{source}/", f"{target}/"], check=False)
    # 24 means that a source file has vanished.
    if result.returncode not in (0, 24):
        raise RuntimeError(f"rsync exited with {result.returncode}")


def write_link(path, target):
    subprocess.run(["ln", "-sfn", target, path], check=True)


def resave_files(device):
    for name in CASE_NAMES:
        path = device.root / f"{name}.txt"
        write_file(path, read_file(path))


def write_second_version(device, name):
    write_file(device.root / f"{name}.txt", b"version 2")
    write_link(device.root / f"{name}.link", "version-2")


def start_on_mirror(cluster, laptop, desktop):
    mirror = cluster.temporary_directory / "mirror"
    time.sleep(3)
    if "--control" not in sys.argv:
        run_rsync(laptop.root, mirror)
    laptop.run_command("pause")
    for name in CASE_NAMES:
        write_file(desktop.root / f"{name}.txt", f"version 1 of {name}".encode())
        write_link(desktop.root / f"{name}.link", f"version-1-of-{name}")
    desktop.run_command("wait", "--until", "acknowledged")
    desktop.run_command("pause")
    write_second_version(desktop, "offline_edit")
    time.sleep(4)
    laptop.run_command("resume")
    laptop.run_command("wait", "--until", "synced")
    laptop.stop_daemon()
    resave_files(laptop)
    time.sleep(2)
    run_rsync(laptop.root, mirror, "--exclude=/.flette")
    resave_files(laptop)
    cluster.start_nodes()
    desktop.run_command("resume")
    cluster.wait_for_sync()
    write_second_version(desktop, "later_edit")
    for name in ("deleted.txt", "deleted.link"):
        (desktop.root / name).unlink()
    cluster.wait_for_sync()
    expected_tree = {"later_edit.link": "symlink:version-2", "later_edit.txt": b"version 2",
                     "offline_edit.link": "symlink:version-2", "offline_edit.txt": b"version 2"}
    check_equal("entries of the laptop before its loss", read_tree(laptop.root), expected_tree)
    time.sleep(2)
    run_rsync(laptop.root / ".flette", mirror / ".flette")
    laptop.stop_daemon()
    shutil.rmtree(laptop.root)
    shutil.rmtree(laptop.home / "state")
    mirror.rename(laptop.root)
    cluster.start_nodes()
    cluster.wait_for_sync()
    for device in (laptop, desktop):
        check_equal(f"entries of {device.name}", read_tree(device.root), expected_tree)


run_scenario(start_on_mirror)
