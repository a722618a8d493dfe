"""An exchange of a document and its backup file keeps both contents, also in a working copy that was moved to another disk.

Promise: BR9, CO4, WC37.

Argument: optionally `--control`, which omits the copy.

Steps: `plan.dwg` is saved twice, so `plan.bak` has the first version. With the daemon stopped, the user copies the working copy
to another disk with `cp -a`, and exchanges the two files to return to that version. The daemon starts.
Expected: every device has both contents.
Got: both files have the second version on every device.
"""
from harness import *

is_control = "--control" in sys.argv[1:]


def exchange_after_copy(cluster, laptop, desktop):
    document, backup, temporary = (laptop.root / name for name in ("plan.dwg", "plan.bak", "plan.old"))
    write_file(document, b"first")
    cluster.wait_for_sync()
    document.rename(backup)
    write_file(document, b"second")
    time.sleep(3)
    cluster.wait_for_sync()
    laptop.stop_daemon()
    if not is_control:
        original = laptop.root.rename(cluster.temporary_directory / "original")
        subprocess.run(["cp", "-a", original, laptop.root], check=True)
    document.rename(temporary)
    backup.rename(document)
    temporary.rename(backup)
    cluster.start_nodes()
    cluster.wait_for_sync()
    for device in (laptop, desktop):
        tree = read_tree(device.root)
        check_equal(f"{device.name}: contents of {tree}", set(tree.values()), {b"first", b"second"})


run_scenario(exchange_after_copy)
