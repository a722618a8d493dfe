"""A save in a copied working copy replaces a queued save, also if it has the content of the last published version.

Promise: BR2, BR9, WC37.

Argument: optionally `--control`, with which the working copy stays on its disk.

Steps: the paused laptop queues a draft of `plan.txt`. With the daemon stopped, `cp -a` moves the working copy to another
disk. There the user saves the issued content again, and starts the daemon.
Expected: every device has the issued content.
Got: the queued draft replaces that later save on every device, with no conflict.
"""
from harness import *

IS_CONTROL = "--control" in sys.argv[1:]


def revert_queued_save(cluster, laptop, desktop):
    write_file(desktop.root / "plan.txt", b"the issued plan")
    cluster.wait_for_sync()
    laptop.run_command("pause")
    write_file(laptop.root / "plan.txt", b"draft")
    time.sleep(4)
    laptop.stop_daemon()
    if not IS_CONTROL:
        original = laptop.root.rename(cluster.temporary_directory / "original")
        subprocess.run(["cp", "-a", original, laptop.root], check=True)
    time.sleep(2)
    write_file(laptop.root / "plan.txt", b"the issued plan")
    cluster.start_nodes()
    laptop.run_command("resume")
    cluster.wait_for_sync()
    time.sleep(2)
    cluster.wait_for_sync()
    for device in (laptop, desktop):
        check_equal(f"files of {device.name}", read_tree(device.root), {"plan.txt": b"the issued plan"})


run_scenario(revert_queued_save)
