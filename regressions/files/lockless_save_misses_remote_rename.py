"""The save of a loaded lockless document follows a colleague's rename, and conflicts with their edit.

Usage: lockless_save_misses_remote_rename.py [--control]
Promise: BR3, WC21 (an edit follows its file's rename), WC31.
Steps: d001 loads `facade.psd`. d000 renames it to `north.psd`, and edits it. Both arrive on d001, where no process reads `north.psd`.
The editor on d001 saves to the path that it has loaded.
Expected: both edits are a conflict at `north.psd`.
Got: `facade.psd` has one edit and `north.psd` the other, and no device lists a conflict.
The control pauses d001 until it has saved.
"""
from harness import *

IS_CONTROL = "--control" in sys.argv[1:]


def test_save_after_remote_rename(cluster, colleague, laptop):
    write_file(colleague.root / "facade.psd", b"base")
    cluster.wait_for_sync()
    time.sleep(2)
    loaded_content = read_file(laptop.root / "facade.psd")
    if IS_CONTROL:
        laptop.run_command("pause")

    (colleague.root / "facade.psd").rename(colleague.root / "north.psd")
    colleague.run_command("wait", "--until", "acknowledged", "--timeout", 60)
    write_file(colleague.root / "north.psd", b"base with the colleague's edit")
    colleague.run_command("wait", "--until", "acknowledged", "--timeout", 60)
    if not IS_CONTROL:
        cluster.wait_for_sync()
    time.sleep(3)

    write_file(laptop.root / "facade.psd", loaded_content + b" with the laptop's edit")
    laptop.run_command("resume")
    cluster.wait_for_sync()
    for device in cluster.devices:
        check_equal(f"contents on {device.name}", sorted(read_tree(device.root).values()),
                    [b"base with the colleague's edit", b"base with the laptop's edit"])
        check_equal(f"conflicts on {device.name}", device.list_conflict_paths(), ["north.psd"])


run_scenario(test_save_after_remote_rename)
