"""The save of an evicted lockless document replaces the version that was loaded, also after renames and a restart.

Promise: BR2, and docs/on-demand.md: the save of an evicted file replaces the version that you had, also after a rename.
Steps: the laptop loads Draft/facade.psd (v1). A colleague renames Draft to Mistake and back, and saves v2. The laptop loads v2, the file is
evicted, and the daemon restarts. The colleague renames Draft to Final. The laptop pins it, and the editor saves to Final/facade.psd.
Expected: the save replaces v2.
Got: it conflicts with v2.
With --control the daemon does not restart. With --one-rename, Mistake is not renamed back.
"""
from harness import *

DIRECTORY_NAME = "Mistake" if "--one-rename" in sys.argv else "Draft"


def test_save(cluster, laptop, desktop):
    def rename_directory(source, target):
        (desktop.root / source).rename(desktop.root / target)
        cluster.wait_for_sync()

    laptop.run_command("folder", "on-demand", "a")
    write_file(desktop.root / "Draft/facade.psd", b"v1")
    cluster.wait_for_sync()
    laptop.run_command("open", "a/Draft/facade.psd", "--no-launch")
    check_equal("first loaded content", read_file(laptop.root / "Draft/facade.psd"), b"v1")
    rename_directory("Draft", "Mistake")
    rename_directory("Mistake", DIRECTORY_NAME)
    write_file(desktop.root / DIRECTORY_NAME / "facade.psd", b"v2")
    cluster.wait_for_sync()
    check_equal("second loaded content", read_file(laptop.root / DIRECTORY_NAME / "facade.psd"), b"v2")
    laptop.run_command("free", f"a/{DIRECTORY_NAME}")
    if "--control" not in sys.argv:
        laptop.stop_daemon()
        cluster.start_nodes()
    rename_directory(DIRECTORY_NAME, "Final")
    laptop.run_command("pin", "a/Final")
    write_file(laptop.root / "Final/facade.psd", b"v2 with the laptop's edit")
    cluster.wait_for_sync()
    check_equal("contents on the desktop", sorted(read_tree(desktop.root).values()), [b"v2 with the laptop's edit"])


run_scenario(test_save)
