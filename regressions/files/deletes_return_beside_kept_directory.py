"""Deletes beside a replayed index are published if the evidence differs from that of starting over.

Promise: RC4 ("A missing, damaged or old index is replayed from the journal [...]; no file returns"), WC36.

Arguments: `renamed` (default) or `old_index`; then optionally `--control`, which keeps the index.

Steps: a folder has `brief.pdf`, `notes.txt` and `Plans/` with 50 files. With the daemon stopped, its user deletes the 2 top-level files.
  renamed: `state/` is removed, and `Plans` is renamed to `Drawings`. A reset renames nothing, and keeps no 50 of 52 files.
  old_index: `state/` is replaced by its backup. A reset leaves no index.
Expected: both files are deleted on both devices.
Got: both are downloaded again.
"""
from harness import *

is_control = "--control" in sys.argv[1:]
uses_old_index = "old_index" in sys.argv[1:]
FILE_NAMES = ["brief.pdf", "notes.txt"]


def delete_top_level_files(cluster, laptop, desktop):
    state, backup = laptop.home / "state", cluster.temporary_directory / "state-backup"
    for path in FILE_NAMES + [f"Plans/{index}.dwg" for index in range(50)]:
        write_file(desktop.root / path, path.encode())
    cluster.wait_for_sync()
    laptop.stop_daemon()
    if uses_old_index:
        shutil.copytree(state, backup)
        cluster.start_nodes()
        write_file(laptop.root / "Plans/new.dwg", b"new")
        cluster.wait_for_sync()
        laptop.stop_daemon()
    else:
        (laptop.root / "Plans").rename(laptop.root / "Drawings")
    if not is_control:
        shutil.rmtree(state)
        if uses_old_index:
            backup.rename(state)
    for name in FILE_NAMES:
        (laptop.root / name).unlink()
    cluster.start_nodes()
    cluster.wait_for_sync()
    for device in (laptop, desktop):
        check_equal(f"{device.name}: deleted files that exist", [name for name in FILE_NAMES if (device.root / name).exists()], [])


run_scenario(delete_top_level_files)
