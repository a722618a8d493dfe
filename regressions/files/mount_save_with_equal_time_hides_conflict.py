"""In the mount, a save over an unread version conflicts, also if it keeps the size and the modification time. Needs fuse3.

Promise: BR3, and docs/on-demand.md: overwriting a file that no program has read is a conflict.
Steps: the laptop never reads `a.txt`. In the mount it runs `touch -r SOURCE a.txt; cp -p SOURCE a.txt`.
SOURCE has other bytes of equal size.
Expected: both versions are in the working copies.
Got: the unread version is replaced, with no conflict.
With --control the source has another size.
"""
from harness import *
from mount_harness import mount_folder

SAVED_BYTES = b"longer save" if "--control" in sys.argv else b"laptop"
MODIFIED_SECONDS = 1_700_000_000


def test_save(cluster, laptop, desktop):
    laptop.run_command("folder", "on-demand", "a")
    source_path = cluster.temporary_directory / "source"
    write_file(source_path, SAVED_BYTES)
    os.utime(source_path, (MODIFIED_SECONDS + 60,) * 2)
    write_file(desktop.root / "a.txt", b"unread")
    os.utime(desktop.root / "a.txt", (MODIFIED_SECONDS,) * 2)
    cluster.wait_for_sync()
    with mount_folder(laptop) as mount_point:
        subprocess.run(["bash", "-ec", f"touch -r {source_path} a.txt; cp -p {source_path} a.txt"], cwd=mount_point, check=True)
        time.sleep(3)
        cluster.wait_for_sync()
    check_equal("contents on the desktop", sorted(read_tree(desktop.root).values()), [SAVED_BYTES, b"unread"])


run_scenario(test_save)
