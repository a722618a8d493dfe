"""A bad sector in an index is repaired like wrong bytes in it (needs root and a loop device).

Usage: unreadable_index_stops_daemon.py (server|device) (database|log|watermark) [control]
Promise: RE7, RC4. "A damaged server index is rebuilt from the volumes"; a device replays its journal. docs/recovery.md names no action.
Steps: the daemon is stopped, the first block of one file of its index becomes unreadable, and the daemon is started three times.
Expected: it runs, and a save arrives; that needs all 10 servers. Got: each start exits with "Input/output error".
The control overwrites that block with zeros instead.
"""
from faulty_disk import FaultyDisk
from harness import *

is_control = "control" in sys.argv[1:]
NODE_KIND = sys.argv[1]
FILE_PATTERN = {"database": "*.db", "log": "*.db-log?", "watermark": "*.db-synced"}[sys.argv[2]]


def test_unreadable_index(cluster, laptop, colleague):
    node = Device(cluster, 0)
    if NODE_KIND == "server":
        node.home = cluster.directory / "servers" / "s000"
    node.stop_daemon()
    with FaultyDisk(cluster, node.home) as disk:
        cluster.start_nodes()
        write_file(colleague.root / "plan.dwg", b"plan")
        cluster.wait_for_sync(120)
        node.stop_daemon()
        disk.relocate_block(max(node.home.rglob(FILE_PATTERN), key=lambda path: path.stat().st_size))
        disk.zero_relocated_blocks() if is_control else disk.fail_relocated_blocks()
        for _ in range(3):
            result = cluster.run_command("cluster", "up", cluster.directory, check=False)
        if check_equal("error of the third start", result.returncode and result.stderr, 0):
            write_file(colleague.root / "plan.dwg", b"edit")
            wait_until(lambda: read_file(laptop.root / "plan.dwg") == b"edit")
            check_equal("plan.dwg on the laptop", read_file(laptop.root / "plan.dwg"), b"edit")


run_scenario(test_unreadable_index)
