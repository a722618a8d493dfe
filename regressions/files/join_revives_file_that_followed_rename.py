"""A join with an old copy does not revive a deleted file if its directory is renamed during the join.

Usage: join_revives_file_that_followed_rename.py [--control]
Promise: WC35, BR13, CO4, CO18; docs/working-copy.md: "A file that matches an old or deleted version is updated or removed".
Steps: d000 renames `Draft` to `Final` while d001, which is paused, creates `Draft/notes.txt`. All devices get `Final/notes.txt`, and d002 leaves the folder.
d000 deletes that file. d002 joins again with its old copy. While it hashes a large file, d000 renames `Final` to `Archive`.
Expected: the file stays deleted.
Got: it returns on every device, as `Archive/notes.txt`.
In the control d001 creates the file after it has got the first rename.
"""
from harness import *

IS_CONTROL = "--control" in sys.argv[1:]
SPARSE_FILE_BYTES = 100 << 30


def wait_for_acknowledgement(device):
    device.run_command("wait", "--until", "acknowledged", "--timeout", 60)


def rename_directory(device, source_name, target_name):
    (device.root / source_name).rename(device.root / target_name)
    wait_for_acknowledgement(device)


def test_rename_during_join(cluster, office, colleague, laptop):
    write_file(office.root / "Draft/plan.dwg", b"plan")
    cluster.wait_for_sync()
    colleague.run_command("pause")
    rename_directory(office, "Draft", "Final")
    if IS_CONTROL:
        colleague.run_command("resume")
        cluster.wait_for_sync()
    write_file(colleague.root / ("Final" if IS_CONTROL else "Draft") / "notes.txt", b"notes")
    time.sleep(2)
    colleague.run_command("resume")
    cluster.wait_for_sync()
    if read_file(laptop.root / "Final/notes.txt") != b"notes":
        raise RuntimeError(f"Final/notes.txt was not installed: {read_tree(laptop.root)}")
    laptop.run_command("folder", "leave", "a")
    shutil.rmtree(laptop.root / ".flette", ignore_errors=True)

    (office.root / "Final/notes.txt").unlink()
    wait_for_acknowledgement(office)

    # The hashing of this file stands for that of a large project, and ends with its truncation.
    large_path = laptop.root / "survey.e57"
    large_path.touch()
    os.truncate(large_path, SPARSE_FILE_BYTES)
    laptop.run_command("folder", "join", "a", laptop.root)
    time.sleep(5)
    rename_directory(office, "Final", "Archive")
    time.sleep(3)
    os.truncate(large_path, 0)
    cluster.wait_for_sync()
    for device in cluster.devices:
        check_equal(f"tree of {device.name}", read_tree(device.root), {"Archive/plan.dwg": b"plan", "survey.e57": b""})


run_scenario(test_rename_during_join, device_count=3)
