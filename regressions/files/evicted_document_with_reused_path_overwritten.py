"""The save of an evicted lockless document conflicts with an unread version, also if another file has taken its former path.

Promise: WC31 (a save conflicts if an earlier version was loaded "under any of its names", and the installed one is unread) and BR3.
Steps: an editor on the laptop loads Draft/facade.psd (v1), and the file is evicted. A colleague renames Draft to Final, saves v2 there,
and creates a new Draft/facade.psd, which the laptop opens and reads. The laptop pins Final, which installs v2. No program reads it.
The first editor saves to Final/facade.psd.
Expected: both versions survive, as a conflict.
Got: the laptop's save replaces v2 on every device, without a conflict.
With --control the file is not evicted.
"""
from harness import *


def test_save(cluster, laptop, desktop):
    laptop.run_command("folder", "on-demand", "a")
    write_file(desktop.root / "Draft/facade.psd", b"v1")
    cluster.wait_for_sync()
    laptop.run_command("open", "a/Draft/facade.psd", "--no-launch")
    check_equal("loaded content", read_file(laptop.root / "Draft/facade.psd"), b"v1")
    if "--control" not in sys.argv:
        laptop.run_command("free", "a/Draft/facade.psd")
    (desktop.root / "Draft").rename(desktop.root / "Final")
    cluster.wait_for_sync()
    write_file(desktop.root / "Final/facade.psd", b"v2 by the colleague")
    write_file(desktop.root / "Draft/facade.psd", b"next draft")
    cluster.wait_for_sync()
    laptop.run_command("open", "a/Draft/facade.psd", "--no-launch")
    check_equal("content at the former path", read_file(laptop.root / "Draft/facade.psd"), b"next draft")
    laptop.run_command("pin", "a/Final")
    write_file(laptop.root / "Final/facade.psd", b"v1 with the laptop's edit")
    cluster.wait_for_sync()
    check_equal("contents of Final on the desktop", sorted(read_tree(desktop.root / "Final").values()),
                [b"v1 with the laptop's edit", b"v2 by the colleague"])


run_scenario(test_save)
