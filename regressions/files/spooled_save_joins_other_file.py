"""An offline save of a removed file does not become an edit of another file that is renamed to its name."""
from harness import *

STEP_INTERVAL_SECONDS = 5
is_control = "control" in sys.argv[1:]


def run_offline_rename(cluster, laptop, desktop):
    write_file(desktop.root / "plan.dwg", b"version 1")
    cluster.wait_for_sync()
    laptop.run_command("pause")
    write_file(desktop.root / "plan.dwg", b"version 2")
    desktop.run_command("wait", "--until", "acknowledged", "--timeout", 60)

    draft_path = laptop.root / ("draft.dwg" if is_control else "site.dwg")
    write_file(draft_path, b"unrelated draft")
    time.sleep(STEP_INTERVAL_SECONDS)
    draft_path.unlink()
    time.sleep(STEP_INTERVAL_SECONDS)
    (laptop.root / "plan.dwg").rename(laptop.root / "site.dwg")
    time.sleep(STEP_INTERVAL_SECONDS)
    laptop.run_command("resume")
    cluster.wait_for_sync()
    print(desktop.run_command("history", "a/site.dwg").stdout)
    for device in cluster.devices:
        check_equal(f"working copy of {device.name}", read_tree(device.root), {"site.dwg": b"version 2"})
        check_equal(f"conflicts on {device.name}", device.list_conflict_paths(), [])


run_scenario(run_offline_rename)
