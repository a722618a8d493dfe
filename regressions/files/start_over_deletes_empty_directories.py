"""Starting over deletes nothing elsewhere, also in a folder that has only its directory template.

Promise: CO4, WC1. docs/recovery.md, Lost index: "`rm -r "$FLETTE_HOME/state" ~/Projects/*` starts over, and deletes nothing elsewhere".

Argument: optionally `--control`, which adds a file to the template.

Steps: a new project has empty directories. With the daemon stopped, a user runs `rm -r state Projects/*`. The daemon starts.
Expected: both devices have the directories.
Got: they are deleted on every device.
"""
from harness import *


def start_over(cluster, laptop, desktop):
    for path in ("Drawings/Plans", "Drawings/Sections", "Contracts", "Photos"):
        (desktop.root / path).mkdir(parents=True)
    if "--control" in sys.argv[1:]:
        write_file(desktop.root / "Contracts/brief.pdf", b"brief")
    expected = read_tree(desktop.root, include_directories=True)
    cluster.wait_for_sync()
    laptop.stop_daemon()
    for directory in (laptop.home / "state", *laptop.root.glob("[A-Z]*")):
        shutil.rmtree(directory)
    cluster.start_nodes()
    cluster.wait_for_sync()
    for device in (laptop, desktop):
        check_equal(f"{device.name}: tree", read_tree(device.root, include_directories=True), expected)


run_scenario(start_over)
