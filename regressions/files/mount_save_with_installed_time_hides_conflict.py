"""In the mount, a save over an unread version conflicts, also with that version's own size and modification time. Needs fuse3.

Promise: BR3, and docs/on-demand.md: overwriting a file that no program has read is a conflict.
Steps: the laptop never reads the files, which have a fixed modification time, as the output of a reproducible build has.
SOURCE has that time and size, and other bytes. In the mount it runs `rsync -tI --inplace SOURCE a.txt`, and
`mv a.txt b.txt; cp -p SOURCE b.txt`.
Expected: both versions of each file are in the working copies.
Got: the unread versions are replaced, with no conflict.
With --control the source is a minute newer.
"""
from harness import *
from mount_harness import mount_folder

MODIFIED_SECONDS = 1_700_000_000
COMMANDS_BY_DIRECTORY = {"rsync": "rsync -tI --inplace $1 a.txt", "copy": "mv a.txt b.txt; cp -p $1 b.txt"}


def test_saves(cluster, laptop, desktop):
    laptop.run_command("folder", "on-demand", "a")
    source_path = cluster.temporary_directory / "source"
    write_file(source_path, b"laptop")
    os.utime(source_path, (MODIFIED_SECONDS + (60 if "--control" in sys.argv else 0),) * 2)
    for directory in COMMANDS_BY_DIRECTORY:
        write_file(desktop.root / directory / "a.txt", b"unread")
        os.utime(desktop.root / directory / "a.txt", (MODIFIED_SECONDS,) * 2)
    cluster.wait_for_sync()
    with mount_folder(laptop) as mount_point:
        for directory, command in COMMANDS_BY_DIRECTORY.items():
            subprocess.run(["bash", "-ec", command, "bash", source_path], cwd=mount_point / directory, check=True)
        time.sleep(3)
        cluster.wait_for_sync()
    for directory in COMMANDS_BY_DIRECTORY:
        check_equal(f"contents of {directory} on the desktop", sorted(read_tree(desktop.root / directory).values()), [b"laptop", b"unread"])


run_scenario(test_saves)
