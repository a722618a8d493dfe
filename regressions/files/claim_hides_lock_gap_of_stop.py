"""A stale save after a lock gap that began during a stop is a conflict, also if the document's mode has changed since the start.

Promise: BR3, and docs/working-copy.md, Open documents: a longer gap is covered, also one that began while the daemon was stopped.
Steps: while the laptop's daemon is stopped, an application loads two documents, and their lock files vanish. The daemon starts.
A colleague claims one, and the laptop's user runs chmod on the other. The colleague saves both and releases the claim.
The lock files return, and the application saves without a reload.
With --control, there is no claim and no chmod.
Expected: both documents have a conflict.
"""
from harness import *

DOCUMENT_PATHS = ["chmod.dwg", "claimed.dwg"]
is_control = "--control" in sys.argv


def test_stale_saves(cluster, laptop, desktop):
    for path in DOCUMENT_PATHS:
        write_file(desktop.root / path, f"base of {path}".encode())
    cluster.wait_for_sync()
    laptop.stop_daemon()
    for path in DOCUMENT_PATHS:
        lock_file = (laptop.root / path).with_suffix(".dwl")
        write_file(lock_file, b"lock")
        read_file(laptop.root / path)
        lock_file.unlink()
    cluster.start_nodes()
    cluster.wait_for_sync()

    if not is_control:
        desktop.run_command("claim", "a/claimed.dwg", "--for", "1d")
        (laptop.root / "chmod.dwg").chmod(0o755)
        cluster.wait_for_sync()
    for path in DOCUMENT_PATHS:
        write_file(desktop.root / path, f"colleague's {path}".encode())
    cluster.wait_for_sync()
    if not is_control:
        desktop.run_command("release", "a/claimed.dwg")
        cluster.wait_for_sync()

    for path in DOCUMENT_PATHS:
        write_file((laptop.root / path).with_suffix(".dwl"), b"lock")
        write_file(laptop.root / path, f"stale {path}".encode())
    cluster.wait_for_sync()
    check_equal("conflicts", desktop.list_conflict_paths(), DOCUMENT_PATHS)


run_scenario(test_stale_saves)
