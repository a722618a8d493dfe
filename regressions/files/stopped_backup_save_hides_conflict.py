"""A save that keeps the old file in a backup directory conflicts with a concurrent edit, also if no daemon ran.

Promise: BR3, and docs/working-copy.md, Renames: an edit stays at the old name if that is used again within 1 s, or if
the rename takes a locked document.

Arguments: `twice` (default), `chmod`, `locked` or `bundle`; then optionally `control`, which pauses the laptop and does not stop it.

Steps: the laptop's daemon stops. An application moves the document to Backup/ and saves the new version under its name.
  twice:  at once. 3 s later it saves again in the same way.
  chmod:  at once, from a temporary file. 3 s later the user makes the document executable.
  locked: 3 s later, with a lock file that it removes afterwards.
  bundle: at once, from a temporary directory. 3 s later it saves one file of the bundle again.
A colleague edits the document. The daemon starts.
Expected: the document has a conflict, and the backup has the base version.
Got: no conflict. The colleague's edit has replaced the backup, and the document has only the laptop's version, on both devices.
"""
from harness import *

is_control = "control" in sys.argv[1:]
case_name = next((name for name in ("chmod", "locked", "bundle") if name in sys.argv[1:]), "twice")
DOCUMENT_PATH = "model.bundle/data" if case_name == "bundle" else "plan.dwg"
GAP_SECONDS = 3


def save_document(root):
    document, backup = root / DOCUMENT_PATH, root / "Backup/plan.dwg"
    if case_name == "twice":
        document.rename(backup)
        write_file(document, b"first save")
        time.sleep(GAP_SECONDS)
        document.rename(root / "Backup/second.dwg")
        write_file(document, b"laptop")
    elif case_name == "chmod":
        write_file(root / "save.tmp", b"laptop")
        time.sleep(0.1)
        document.rename(backup)
        (root / "save.tmp").rename(document)
        time.sleep(GAP_SECONDS)
        document.chmod(0o755)
    elif case_name == "locked":
        write_file(root / "plan.dwl", b"lock")
        document.rename(backup)
        time.sleep(GAP_SECONDS)
        write_file(document, b"laptop")
        (root / "plan.dwl").unlink()
    else:
        write_file(root / "save.tmp/data", b"first save")
        time.sleep(0.1)
        document.parent.rename(root / "Backup/model.bundle")
        (root / "save.tmp").rename(document.parent)
        time.sleep(GAP_SECONDS)
        write_file(document.with_suffix(".tmp"), b"laptop")
        time.sleep(0.1)
        document.with_suffix(".tmp").rename(document)


def run_saves(cluster, laptop, desktop):
    write_file(desktop.root / DOCUMENT_PATH, b"base")
    (desktop.root / "Backup").mkdir()
    cluster.wait_for_sync()
    time.sleep(GAP_SECONDS)

    if is_control:
        laptop.run_command("pause")
    else:
        laptop.stop_daemon()
    save_document(laptop.root)
    time.sleep(GAP_SECONDS)
    write_file(desktop.root / DOCUMENT_PATH, b"colleague")
    desktop.run_command("wait", "--until", "acknowledged", "--timeout", 60)

    if is_control:
        laptop.run_command("resume")
    else:
        cluster.start_nodes()
    cluster.wait_for_sync()
    for device in cluster.devices:
        check_equal(f"conflicts on {device.name}", device.list_conflict_paths(), [DOCUMENT_PATH])
        check_equal(f"backup on {device.name}", read_file(device.root / "Backup" / DOCUMENT_PATH), b"base")


run_scenario(run_saves)
