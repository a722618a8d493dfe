"""The save of a lockless document replaces the version that it has loaded, also if that has become a conflict copy.

Usage: lockless_save_keeps_loaded_version.py [--control]
Promise: BR2, BR8, WC31.
Steps: d000 and d001, which is paused, edit `facade.psd`. d002 gets the edit of d000, and loads it. d001 resumes, so on d002 its edit takes
the plain name, where no process reads it. The editor on d002 saves.
Expected: a conflict of the edits of d001 and d002.
Got: it also has the edit of d000, from which that of d002 was made.
In the control the editor keeps the file open for writing.
"""
from harness import *

IS_CONTROL = "--control" in sys.argv[1:]
NAME = "facade.psd"


def test_save_after_conflict_arrives(cluster, first, second, laptop):
    write_file(first.root / NAME, b"base")
    cluster.wait_for_sync()
    second.run_command("pause")
    write_file(first.root / NAME, b"first")
    first.run_command("wait", "--until", "acknowledged", "--timeout", 60)
    laptop.run_command("wait", "--until", "synced", "--timeout", 60)
    write_file(second.root / NAME, b"second")

    with contextlib.ExitStack() as stack:
        loaded_content = read_file(laptop.root / NAME)
        if IS_CONTROL:
            stack.enter_context(open(laptop.root / NAME, "r+b"))
        second.run_command("resume")
        cluster.wait_for_sync()
        write_file(laptop.root / NAME, loaded_content + b" with the laptop's edit")
    cluster.wait_for_sync()
    time.sleep(3)
    for device in cluster.devices:
        check_equal(f"contents on {device.name}", sorted(read_tree(device.root).values()), [b"first with the laptop's edit", b"second"])


run_scenario(test_save_after_conflict_arrives, device_count=3)
