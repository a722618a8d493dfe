"""A save of a loaded .skp must conflict with an unread edit, also if the name is vacant for seconds during the save."""
import os
import sys
from harness import *

IS_CONTROL = sys.argv[1:] == ["control"]
SAVE_DURATION_SECONDS = 5


def test_slow_save_over_unread_edit(cluster, saver, editor):
    document_path = saver.root / "house.skp"
    write_file(editor.root / "house.skp", b"v1")
    cluster.wait_for_sync()
    read_file(document_path)
    time.sleep(2)
    write_file(editor.root / "house.skp", b"editor's edit")
    cluster.wait_for_sync()
    time.sleep(2)

    # The control keeps the document under its name until the temporary file is complete.
    if not IS_CONTROL:
        os.rename(document_path, saver.root / "previous.tmp")
    write_file(saver.root / "next.tmp", b"saver's edit")
    time.sleep(SAVE_DURATION_SECONDS)
    if IS_CONTROL:
        os.rename(document_path, saver.root / "previous.tmp")
    os.rename(saver.root / "next.tmp", document_path)
    (saver.root / "previous.tmp").unlink()
    cluster.wait_for_sync()

    for device in (saver, editor):
        check_equal(f"{device.name}: contents", sorted(read_tree(device.root).values()), [b"editor's edit", b"saver's edit"])
        check_equal(f"{device.name}: conflict count", len(device.list_conflict_paths()), 1)


run_scenario(test_slow_save_over_unread_edit)
