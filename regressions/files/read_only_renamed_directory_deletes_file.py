"""A file that a directory has replaced without write access returns when that directory is renamed or removed.

Promise: CO4, CO18. docs/working-copy.md: a delete without write access is never published, and "a file also returns if
the one that replaced it is removed or renamed".
Steps: on a read-only device, `rm Notes; mkdir Notes`, a new file in it, and later `mv Notes Mine`, or `rm -r Notes` with
the argument `remove`. The device then gets write access.
Expected: the file Notes returns on the read-only device, and stays on the other.
Got: it never returns, and the grant of write access deletes it on every device.
Control: the directory stays empty, and is removed.
"""
import sys
from harness import *

IS_CONTROL = sys.argv[-1] == "control"
CONTENT = b"the author's notes"


def set_access(cluster, device, *options):
    cluster.run_command("admin", "share", "a", device.name, *options, "--home", cluster.directory / "admin")
    time.sleep(5)


def test_rename_of_replacing_directory(cluster, reader, author):
    write_file(author.root / "Notes", CONTENT)
    cluster.wait_for_sync()
    set_access(cluster, reader, "--read-only")
    path = reader.root / "Notes"
    path.unlink()
    path.mkdir()
    if not IS_CONTROL:
        write_file(path / "monday.txt", b"the reader's notes")
    time.sleep(6)
    if IS_CONTROL or "remove" in sys.argv[1:]:
        shutil.rmtree(path)
    else:
        path.rename(reader.root / "Mine")
    wait_until(lambda: read_file(path) == CONTENT, 30)
    check_equal("Notes on the read-only device", read_file(path), CONTENT)
    set_access(cluster, reader)
    cluster.wait_for_sync()
    for device in (reader, author):
        check_equal(f"{device.name}: Notes after the grant", read_file(device.root / "Notes"), CONTENT)


run_scenario(test_rename_of_replacing_directory)
