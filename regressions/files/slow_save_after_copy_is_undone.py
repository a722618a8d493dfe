"""A save in a copied working copy is published, also if its program renames a temporary file 0.2 s after the last write.

Promise: BR2, BR4, BR9, WC37.

Argument: optionally `--control`, with which the rename follows the write at once.

Steps: `settings.ini` has had "units=mm", and now has "units=inch". The paused laptop queues a draft of `plan.txt`. With the daemon stopped,
`cp -a` moves the working copy to another disk. There the user saves the former content of both files, and starts the daemon.
The program writes a temporary file and renames it; the delay stands for an fsync or a virus scan.
Expected: every device has both saves.
Got: "units=inch" and the draft replace those later saves on every device, with no conflict.
"""
from harness import *

RENAME_DELAY_SECONDS = 0 if "--control" in sys.argv[1:] else 0.2


def save_former_contents(cluster, laptop, desktop):
    saves = {"plan.txt": b"the issued plan", "settings.ini": b"units=mm"}
    for path, content in saves.items():
        write_file(desktop.root / path, content)
    cluster.wait_for_sync()
    write_file(desktop.root / "settings.ini", b"units=inch")
    cluster.wait_for_sync()
    laptop.run_command("pause")
    write_file(laptop.root / "plan.txt", b"draft")
    time.sleep(4)
    laptop.stop_daemon()
    original = laptop.root.rename(cluster.temporary_directory / "original")
    subprocess.run(["cp", "-a", original, laptop.root], check=True)
    time.sleep(2)
    for path, content in saves.items():
        write_file(laptop.root / "save.tmp", content)
        time.sleep(RENAME_DELAY_SECONDS)
        (laptop.root / "save.tmp").rename(laptop.root / path)
    cluster.start_nodes()
    laptop.run_command("resume")
    cluster.wait_for_sync()
    time.sleep(2)
    cluster.wait_for_sync()
    for device in (laptop, desktop):
        check_equal(f"files of {device.name}", read_tree(device.root), saves)


run_scenario(save_former_contents)
