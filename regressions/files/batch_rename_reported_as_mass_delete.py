"""Renaming 120 files to other stems and another extension must not raise a mass-delete notice."""
import os
import sys
from harness import *

IS_CONTROL = sys.argv[1:] == ["control"]
FILE_COUNT = 120


def test_batch_rename(cluster, renamer, observer):
    for index in range(FILE_COUNT):
        write_file(renamer.root / f"photos/IMG_{index}.jpeg", b"photo %d" % index)
    cluster.wait_for_sync()
    extension = "jpeg" if IS_CONTROL else "jpg"
    for index in range(FILE_COUNT):
        os.rename(renamer.root / f"photos/IMG_{index}.jpeg", renamer.root / f"photos/site-{index}.{extension}")
    cluster.wait_for_sync()
    time.sleep(8)

    check_equal("file count", len(read_tree(observer.root)), FILE_COUNT)
    notices = [line for line in observer.run_command("status").stdout.splitlines() if " deleted " in line]
    check_equal("mass-delete notices", notices, [])


run_scenario(test_batch_rename)
