"""With files on demand, the restore of a former conflict must keep all of its versions, as in a full working copy.

Promise: HI9 (docs/history.md: "If the path had concurrent versions at that time, one gets the name, and the others become
ordinary files"), HI14, and docs/on-demand.md ("Restore or undo: each file that must change is downloaded first").
Usage: on_demand_restore_drops_conflict_version.py (restore | undo) [--control]

Steps: two desktops each save `first.dwg` and `second.dwg` concurrently. One of them then deletes its own version of the first,
and the colleague's version of the second. A laptop with files on demand has fetched neither. It restores the directory to the
time of the conflicts, or undoes that desktop's changes since.

Expected: exit code 0, and all four versions on every desktop.
Got: `restore` exits with 0, but has replaced one of the two surviving versions, and written it nowhere.
`undo` skips one file, because "the path changed during the undo".

With `--control` the laptop has a full working copy.
"""
from harness import *

IS_CONTROL = "--control" in sys.argv
NAMES = ("first", "second")


def test_former_conflict(cluster, laptop, desktop, colleague):
    if not IS_CONTROL:
        laptop.run_command("folder", "on-demand", "a")
    desktop.run_command("pause")
    for device in (desktop, colleague):
        for name in NAMES:
            write_file(device.root / f"Drawings/{name}.dwg", f"{name} by {device.name}".encode())
    time.sleep(2)
    desktop.run_command("resume")
    cluster.wait_for_sync()
    expected_contents = sorted(read_tree(desktop.root).values())
    time_millis = int(time.time() * 1000)
    time.sleep(1)
    (desktop.root / "Drawings/first.dwg").unlink()
    next(desktop.root.glob("Drawings/second.conflict-*")).unlink()
    time.sleep(2)
    cluster.wait_for_sync()
    arguments = {"restore": ("a/Drawings", "--at"), "undo": ("a", "--device", desktop.name, "--since")}[sys.argv[1]]
    result = laptop.run_command(sys.argv[1], *arguments, time_millis, check=False)
    print(result.stdout)
    check_equal("exit code", result.returncode, 0)
    cluster.wait_for_sync()
    for device in (desktop, colleague):
        check_equal(f"contents on {device.name}", sorted(read_tree(device.root).values()), expected_contents)


run_scenario(test_former_conflict, device_count=3)
