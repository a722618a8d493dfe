"""The save of a lockless document conflicts with an unread version, also if a colleague has renamed it over another file.

Promise: WC31 (a save conflicts if an earlier version was loaded "under any of its names", and the installed one is unread) and BR3.
Steps: an editor on the laptop loads facade.psd (v1). A colleague renames it over the existing used.psd, and then saves v2 there.
The laptop installs v2. No program reads it. The editor saves to used.psd.
Expected: both versions survive, as a conflict.
Got: the laptop's save replaces v2 on every device, without a conflict.
With --control used.psd does not exist before the rename.
"""
from harness import *


def test_save(cluster, laptop, desktop):
    write_file(desktop.root / "Draft/facade.psd", b"v1")
    if "--control" not in sys.argv:
        write_file(desktop.root / "Draft/used.psd", b"another document")
    cluster.wait_for_sync()
    check_equal("loaded content", read_file(laptop.root / "Draft/facade.psd"), b"v1")
    (desktop.root / "Draft/facade.psd").rename(desktop.root / "Draft/used.psd")
    cluster.wait_for_sync()
    write_file(desktop.root / "Draft/used.psd", b"v2 by the colleague")
    cluster.wait_for_sync()
    write_file(laptop.root / "Draft/used.psd", b"v1 with the laptop's edit")
    cluster.wait_for_sync()
    check_equal("contents of Draft on the desktop", sorted(read_tree(desktop.root / "Draft").values()),
                [b"v1 with the laptop's edit", b"v2 by the colleague"])


run_scenario(test_save)
