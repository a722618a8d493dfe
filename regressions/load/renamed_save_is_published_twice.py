"""A save that is renamed while it waits for a slow link is published once, and its old name does not return."""
import os
import sys
import time

from harness import Cluster, exit_with_result, log_message, start_nodes, wait_until

IS_CONTROL: bool = "control" in sys.argv[1:]
BACKLOG_FILE_COUNT: int = 40
SAVE_BYTES: int = 1_400_000

with Cluster("renamed-save-is-published-twice", 16200, server_count=10, use_proxy=True) as cluster:
    laptop, desktop = cluster.devices
    assert start_nodes(cluster.nodes)
    laptop.write_file("Plans/draft.dwg", b"original")
    assert laptop.wait_for_state("acknowledged", 120) and desktop.wait_for_state("synced", 120)
    cluster.set_link_mode("uplink", [laptop.name], cluster.servers, "rate:20000")
    for index in range(BACKLOG_FILE_COUNT):
        laptop.write_file(f"Photos{index}/photo.jpg", os.urandom(1_500_000))
    time.sleep(2)
    laptop.write_file("Plans/draft.dwg", os.urandom(SAVE_BYTES))
    time.sleep(0 if IS_CONTROL else 5)
    os.rename(f"{laptop.root}/Plans/draft.dwg", f"{laptop.root}/Plans/final.dwg")
    # The rename may precede the save, or wait for it.
    wait_until(lambda: desktop.read_file("Plans/draft.dwg") is None, 60)
    cluster.clear_link_mode("uplink")
    assert wait_until(lambda: desktop.read_file("Plans/draft.dwg") is None, 60, 0.02) is not None
    has_returned = wait_until(lambda: desktop.read_file("Plans/draft.dwg") is not None, 20, 0.02) is not None
    assert laptop.wait_for_state("acknowledged", 120) and desktop.wait_for_state("synced", 120)
    versions = desktop.call_api("history", folder="a", path="Plans", limit=100)["versions"]
    log_message([(version["path"], version["kind"], version.get("size")) for version in reversed(versions)])
    paths = [version["path"] for version in versions if version.get("size") == SAVE_BYTES]
    violations: list[str] = [] if len(paths) == 1 else [f"the save is in the history at {paths}; expected one version"]
    if has_returned:
        violations.append("draft.dwg returned on the desktop after its rename")
    exit_with_result(violations + cluster.list_exited_nodes())
