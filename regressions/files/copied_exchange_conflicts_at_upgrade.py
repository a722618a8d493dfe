"""A queued exchange of two files survives an upgrade that begins with a move to another disk.

Promise: BR2, IN3, RC7. An upgrade and a move to another disk each keep the queued changes.
Steps: under ccf68664 (PROTOCOL_3_BINARY) a paused laptop exchanges the names of two synced files. Every node stops, the
laptop's working copy is replaced by a `cp -a` copy, and every node starts with this release. `state/` is kept.
Expected: both devices have the exchanged files, and no conflict.
Got: both paths are in conflict, and the desktop keeps the former contents under the plain names.
Control: the working copy is not copied.
"""
import sys
from harness import *

IS_CONTROL = sys.argv[-1] == "control"
CURRENT_BINARY = os.environ["FLETTE_BINARY"]


def test_exchange_at_upgrade(cluster, laptop, desktop):
    write_file(desktop.root / "east.dwg", b"first drawing")
    write_file(desktop.root / "west.dwg", b"second drawing")
    cluster.wait_for_sync()
    laptop.run_command("pause")
    for source, target in (("east.dwg", "t"), ("west.dwg", "east.dwg"), ("t", "west.dwg")):
        (laptop.root / source).rename(laptop.root / target)
    time.sleep(7)
    cluster.run_command("cluster", "down", cluster.directory)
    if not IS_CONTROL:
        former_root = laptop.root.rename(laptop.home / "former")
        subprocess.run(["cp", "-a", former_root, laptop.root], check=True)
        shutil.rmtree(former_root)
    os.environ["FLETTE_BINARY"] = CURRENT_BINARY
    cluster.start_nodes()
    laptop.run_command("resume")
    cluster.wait_for_sync()
    cluster.wait_for_sync()
    for device in (laptop, desktop):
        check_equal(f"{device.name}: files", read_tree(device.root), {"east.dwg": b"second drawing", "west.dwg": b"first drawing"})


os.environ["FLETTE_BINARY"] = os.environ["PROTOCOL_3_BINARY"]
run_scenario(test_exchange_at_upgrade)
