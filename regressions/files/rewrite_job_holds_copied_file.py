"""A job that rewrites equal bytes in one directory must not hold a new file or a rename in another."""
import os
import sys
import threading
from harness import *

IS_CONTROL = sys.argv[1:] == ["control"]
EXPORT_COUNT = 500
REWRITE_INTERVAL_SECONDS = 0.18


def test_changes_beside_rewrites(cluster, writer, reader):
    export_paths = [writer.root / "export" / f"{index}.pdf" for index in range(EXPORT_COUNT)]
    for path in export_paths:
        write_file(path, path.name.encode())
    write_file(writer.root / "work/notes.txt", b"notes")
    cluster.wait_for_sync(120)
    time.sleep(3)
    is_stopped = threading.Event()

    def rewrite_exports():
        for path in export_paths:
            if IS_CONTROL or is_stopped.wait(REWRITE_INTERVAL_SECONDS):
                return
            write_file(path, path.name.encode())

    threading.Thread(target=rewrite_exports, daemon=True).start()
    time.sleep(5)
    # File managers and `cp -p` keep the modification time.
    photo_path = cluster.temporary_directory / "photo.jpg"
    write_file(photo_path, b"photo")
    os.utime(photo_path, (time.time() - 3600,) * 2)
    shutil.copy2(photo_path, writer.root / "work")
    os.rename(writer.root / "work/notes.txt", writer.root / "work/notes.md")

    expected_tree = {"notes.md": b"notes", "photo.jpg": b"photo"}
    wait_until(lambda: read_tree(reader.root / "work") == expected_tree)
    check_equal("files on the other device", read_tree(reader.root / "work"), expected_tree)
    is_stopped.set()


run_scenario(test_changes_beside_rewrites)
