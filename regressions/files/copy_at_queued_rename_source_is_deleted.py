"""A new file at the source of a queued rename is published, also in a working copy that was moved to another disk.

Promise: BR6, BR9, CO4, WC37.

Arguments: optionally `keep_times`, which uses `cp -a` for `Draft` too; optionally `--control`, which omits the move to another disk.

Steps: on a paused device, `Draft` is renamed to `Issued`. With the daemon stopped, the user copies the working copy to another
disk with `cp -a`, and runs `cp -r Issued Draft` to continue there. The daemon starts.
Expected: every device has `Draft/plan.dwg` and `Issued/plan.dwg`.
Got: `Draft/plan.dwg` is deleted, without a warning, and `Draft` is empty.
"""
from harness import *

is_control = "--control" in sys.argv[1:]


def copy_to_rename_source(cluster, laptop, desktop):
    write_file(desktop.root / "Draft/plan.dwg", b"plan")
    cluster.wait_for_sync()
    laptop.run_command("pause")
    (laptop.root / "Draft").rename(laptop.root / "Issued")
    time.sleep(3)
    laptop.stop_daemon()
    if not is_control:
        original = laptop.root.rename(cluster.temporary_directory / "original")
        subprocess.run(["cp", "-a", original, laptop.root], check=True)
    subprocess.run(["cp", "-a" if "keep_times" in sys.argv[1:] else "-r", "Issued", "Draft"], cwd=laptop.root, check=True)
    cluster.start_nodes()
    laptop.run_command("resume")
    cluster.wait_for_sync()
    for device in (laptop, desktop):
        check_equal(f"{device.name}: files", read_tree(device.root), {"Draft/plan.dwg": b"plan", "Issued/plan.dwg": b"plan"})


run_scenario(copy_to_rename_source)
