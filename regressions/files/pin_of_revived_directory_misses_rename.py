"""The pin of a directory that an offline save keeps through a restore follows a later rename.

Promise: OD3 (pinned files "follow renames; a pin covers later files").
Steps: Drawings is renamed to Mistake. A stopped device saves a new file in Mistake, while a colleague runs
`restore --at --remove-new`. The device starts, so Mistake exists again. A laptop with files on demand pins it.
The colleague renames Mistake to Sections, and saves another file there.
Expected: the pin is at Sections, and the laptop has both files.
Got: the pin stays at Mistake, and the later file is not downloaded.
Control (--control): no restore.
"""
from harness import *

IS_CONTROL = sys.argv[1:] == ["--control"]


def test_rename_of_revived_directory(cluster, laptop, desktop, offline):
    laptop.run_command("folder", "on-demand", "a")
    write_file(desktop.root / "Drawings/plan.dwg", b"plan")
    cluster.wait_for_sync()
    time.sleep(1)
    time_millis = int(time.time() * 1000)
    time.sleep(1)
    os.rename(desktop.root / "Drawings", desktop.root / "Mistake")
    cluster.wait_for_sync()
    offline.stop_daemon()
    write_file(offline.root / "Mistake/section.dwg", b"section")
    if not IS_CONTROL:
        desktop.run_command("restore", "a", "--at", time_millis, "--remove-new")
        desktop.run_command("wait", "--until", "acknowledged")
    cluster.start_nodes()
    cluster.wait_for_sync()
    laptop.run_command("pin", "a/Mistake")
    os.rename(desktop.root / "Mistake", desktop.root / "Sections")
    cluster.wait_for_sync()
    write_file(desktop.root / "Sections/later.dwg", b"later")
    cluster.wait_for_sync()
    check_equal("pins", laptop.run_command("pin", "a", "--list").stdout.split(), ["a/Sections"])
    for name in ("section", "later"):
        check_equal(f"pinned file {name}.dwg", read_file(laptop.root / f"Sections/{name}.dwg"), name.encode())


run_scenario(test_rename_of_revived_directory, device_count=3)
