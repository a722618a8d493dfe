"""After offline edits of a conflict copy, a renamed and deleted main file does not return with the replaced version."""
import sys
import time
from harness import check_equal, read_tree, run_scenario, write_file

IS_CONTROL = "control" in sys.argv
SETTLE_SECONDS = 3.5


def run_test(cluster, laptop, desktop):
    directory = laptop.root / "A"
    write_file(directory / "f.txt", b"base")
    cluster.wait_for_sync()
    laptop.run_command("pause")
    for device in (laptop, desktop):
        write_file(device.root / "A/f.txt", device.name.encode())
    desktop.wait_for_state("acknowledged")
    laptop.run_command("resume")
    cluster.wait_for_sync()
    (copy,) = directory.glob("*.conflict-*")
    if not IS_CONTROL:
        laptop.run_command("pause")
    for operation in (lambda: copy.write_bytes(b"merged"),
                      lambda: (directory / "f.txt").rename(directory / "g.txt"),
                      lambda: (directory / "g.txt").unlink()):
        operation()
        time.sleep(SETTLE_SECONDS)
    laptop.run_command("resume")
    cluster.wait_for_sync()
    time.sleep(2)
    for device in (laptop, desktop):
        check_equal(f"files of {device.name}", read_tree(device.root), {f"A/{copy.name}": b"merged"})


run_scenario(run_test)
