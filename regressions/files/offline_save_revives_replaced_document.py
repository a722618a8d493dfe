"""A version that its author has replaced or deleted must not return with an offline save.

Promise: docs/guarantees.md: an edit made after seeing a version replaces it everywhere; a deleted version does not return.
Steps: the laptop opens two .psd files, receives second versions that it does not open, and is paused. The desktop saves a third
version of one, and deletes the other. The laptop's user deletes both, and 35 s later creates files with their names. It resumes.
Expected: the laptop's two files, and the desktop's third version.
Got: also both second versions, as conflicts.
Control: the laptop opens the second versions.
"""
from harness import *

IS_CONTROL = sys.argv[1:] == ["control"]
NAMES = ["edited.psd", "deleted.psd"]
CAPTURE_DELAY_SECONDS = 3
DELETE_DELAY_SECONDS = 35


def test_save(cluster, laptop, desktop):
    for version in ("first", "second"):
        for name in NAMES:
            write_file(desktop.root / name, f"{version} {name}".encode())
        cluster.wait_for_sync()
        if version == "first" or IS_CONTROL:
            read_tree(laptop.root)
    laptop.run_command("pause")
    write_file(desktop.root / "edited.psd", b"third edited.psd")
    (desktop.root / "deleted.psd").unlink()
    for name in NAMES:
        (laptop.root / name).unlink()
    time.sleep(DELETE_DELAY_SECONDS)
    for name in NAMES:
        write_file(laptop.root / name, f"new {name}".encode())
    time.sleep(CAPTURE_DELAY_SECONDS)
    laptop.run_command("resume")
    cluster.wait_for_sync()
    check_equal("contents", sorted(read_tree(desktop.root).values()), [b"new deleted.psd", b"new edited.psd", b"third edited.psd"])


run_scenario(test_save)
