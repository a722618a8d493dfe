"""The save of a loaded lockless document conflicts with an unread version, also after an eviction and a directory's rename.

Promise: WC31 (a save conflicts if an earlier version was loaded "under any of its names", and the installed one is unread) and BR3.
Steps: an editor on the laptop loads Draft/facade.psd (v1), and the file is evicted. A colleague renames Draft to Final and saves v2.
The laptop pins Final, which installs v2. No program reads it. The editor saves to Final/facade.psd.
Expected: both versions survive, as a conflict.
Got: the laptop's save replaces v2 on every device, without a conflict.
With --control the file is not evicted. With --no-rename the directory keeps its name.
"""
from harness import *

DIRECTORY_NAME = "Draft" if "--no-rename" in sys.argv else "Final"


def test_save(cluster, laptop, desktop):
    laptop.run_command("folder", "on-demand", "a")
    write_file(desktop.root / "Draft/facade.psd", b"v1")
    cluster.wait_for_sync()
    laptop.run_command("open", "a/Draft/facade.psd", "--no-launch")
    check_equal("loaded content", read_file(laptop.root / "Draft/facade.psd"), b"v1")
    if "--control" not in sys.argv:
        laptop.run_command("free", "a/Draft/facade.psd")
    (desktop.root / "Draft").rename(desktop.root / DIRECTORY_NAME)
    cluster.wait_for_sync()
    write_file(desktop.root / DIRECTORY_NAME / "facade.psd", b"v2 by the colleague")
    cluster.wait_for_sync()
    laptop.run_command("pin", f"a/{DIRECTORY_NAME}")
    write_file(laptop.root / DIRECTORY_NAME / "facade.psd", b"v1 with the laptop's edit")
    cluster.wait_for_sync()
    check_equal("contents on the desktop", sorted(read_tree(desktop.root).values()),
                [b"v1 with the laptop's edit", b"v2 by the colleague"])


run_scenario(test_save)
