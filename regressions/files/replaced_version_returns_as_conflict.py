"""A version that an acknowledged edit replaced is no conflict after a concurrent rename and a concurrent delete."""
from harness import *

is_control = "control" in sys.argv[1:]


def run_race(cluster, renamer, deleter, editor):
    write_file(renamer.root / "plan.dwg", b"version 1")
    cluster.wait_for_sync()
    for device in cluster.devices:
        device.run_command("pause")
    (renamer.root / "plan.dwg").rename(renamer.root / "site.dwg")
    if not is_control:
        (deleter.root / "plan.dwg").unlink()
    write_file(editor.root / "plan.dwg", b"version 2")
    time.sleep(4)
    for device in (deleter, renamer, editor):
        device.run_command("resume")
        device.run_command("wait", "--until", "synced", "--timeout", 60)
    cluster.wait_for_sync()
    time.sleep(25)
    cluster.wait_for_sync()
    for device in cluster.devices:
        check_equal(f"contents on {device.name}", sorted(read_tree(device.root).values()), [b"version 2"])
        check_equal(f"conflicts on {device.name}", device.list_conflict_paths(), [])


run_scenario(run_race, device_count=3)
