"""A save after a long gap of its lock file conflicts with an unread file that a colleague has created anew at that path."""
import sys
import time

from harness import Cluster, Device, check_equal, read_tree, run_scenario, write_file

GAP_SECONDS = 4
is_control = "control" in sys.argv


def run_test(cluster: Cluster, laptop: Device, desktop: Device) -> None:
    lock = laptop.root / ".~lock.offer.odt#"
    write_file(laptop.root / "offer.odt", b"first")
    lock.write_bytes(b"lock")
    cluster.wait_for_sync()

    lock.unlink()
    time.sleep(GAP_SECONDS)
    if not is_control:
        (desktop.root / "offer.odt").unlink()
        cluster.wait_for_sync()
    write_file(desktop.root / "offer.odt", b"colleague")
    cluster.wait_for_sync()

    lock.write_bytes(b"lock")
    write_file(laptop.root / "offer.odt", b"laptop")
    lock.unlink()
    cluster.wait_for_sync()
    check_equal("versions", sorted(read_tree(desktop.root).values()), [b"colleague", b"laptop"])


run_scenario(run_test)
