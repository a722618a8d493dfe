"""Starting over deletes nothing elsewhere, also if ignored files stay in the working copy.

Promise: CO4. docs/recovery.md, Lost index: if over half of the entries and over 100 are gone with the index, "the absent
entries are downloaded again instead".
Steps: a folder has 300 synced files, and 250 in the ignored `Render/`, which exist only on the laptop. With the daemon
stopped, its user removes `state/` and every visible entry except `Render/`. The daemon starts.
Expected: both devices have the 300 files.
Got: they are deleted on every device.
Control: `Render/` is removed too.
"""
import sys
from harness import *

IS_CONTROL = sys.argv[-1] == "control"
SYNCED_COUNT = 300
IGNORED_COUNT = 250


def test_start_over(cluster, laptop, desktop):
    write_file(desktop.root / ".fletteignore", b"Render/\n")
    for index in range(SYNCED_COUNT):
        write_file(desktop.root / f"Plans/{index}.dwg", b"plan %d" % index)
    cluster.wait_for_sync()
    for index in range(IGNORED_COUNT):
        write_file(laptop.root / f"Render/{index}.png", b"frame %d" % index)
    cluster.wait_for_sync()
    laptop.stop_daemon()
    shutil.rmtree(laptop.home / "state")
    shutil.rmtree(laptop.root / "Plans")
    if IS_CONTROL:
        shutil.rmtree(laptop.root / "Render")
    cluster.start_nodes()
    cluster.wait_for_sync()
    for device in (laptop, desktop):
        check_equal(f"{device.name}: synced files", len(read_tree(device.root / "Plans")), SYNCED_COUNT)


run_scenario(test_start_over)
