"""An edit that arrives while an application with an open descriptor saves by renaming must survive as a conflict."""
import os
import sys
from harness import *

IS_CONTROL = sys.argv[1:] == ["control"]
SAVE_DURATION_SECONDS = 25


def test_edit_during_save(cluster, saver, editor):
    document_path = saver.root / "model.rvt"
    write_file(document_path, b"v1")
    cluster.wait_for_sync()

    with open(document_path, "r+b") as document:
        document.read()
        time.sleep(2)
        # The control keeps the document under its name until the temporary file is complete.
        if not IS_CONTROL:
            os.rename(document_path, saver.root / "model.bak")
        write_file(editor.root / "model.rvt", b"editor's edit")
        write_file(saver.root / "save1234.tmp", b"saver's edit")
        time.sleep(SAVE_DURATION_SECONDS)
        if IS_CONTROL:
            os.rename(document_path, saver.root / "model.bak")
        os.rename(saver.root / "save1234.tmp", document_path)
    cluster.wait_for_sync()

    for device in (saver, editor):
        contents = sorted(content for path, content in read_tree(device.root).items() if path.endswith(".rvt"))
        check_equal(f"{device.name}: versions of model.rvt", contents, [b"editor's edit", b"saver's edit"])
        check_equal(f"{device.name}: conflict count", len(device.list_conflict_paths()), 1)


run_scenario(test_edit_during_save)
