"""Saves that release 0.1.0 queued around a rename must be published once, in their order."""
import os, signal, sys, time
import harness
from harness import Cluster, exit_with_result, start_nodes

IS_CONTROL = "control" in sys.argv
NEW_BINARY = os.environ["FLETTE_BINARY"]


def require_condition(condition, description):
    if not condition:
        raise RuntimeError(f"setup failed: {description}")


def find_violations(cluster):
    (device,), violations = cluster.devices, []

    def wait_for_sync():
        require_condition(device.wait_for_state("synced", 120), "the device is synced")

    require_condition(start_nodes(cluster.nodes), "the nodes start")
    device.write_file("Site/draft.dwg", b"intact")
    wait_for_sync()
    device.call_api("pause", "POST")
    # The size identifies a save.
    device.write_file("Site/draft.dwg", b"x" * 100)
    time.sleep(5)
    os.rename(f"{device.root}/Site/draft.dwg", f"{device.root}/Site/final.dwg")
    time.sleep(5)
    with open(f"{device.root}/Site/final.dwg", "wb") as stream:
        stream.write(b"x" * 200)
    time.sleep(5)
    if not IS_CONTROL:
        harness.FLETTE_BINARY = NEW_BINARY
        for node in cluster.nodes:
            node.stop_daemon(signal.SIGTERM)
        require_condition(start_nodes(cluster.nodes), "the upgraded nodes start")
    device.call_api("resume", "POST")
    wait_for_sync()

    history = device.call_api("history", folder="a", path="Site", limit=20)
    sizes = [version["size"] for version in reversed(history["versions"]) if version["kind"] == "file"]
    if sizes != [6, 100, 200]:
        violations.append(f"the history has the sizes {sizes}, oldest first; expected [6, 100, 200]")
    return violations


if __name__ == "__main__":
    if not IS_CONTROL:
        harness.FLETTE_BINARY = os.environ["RELEASED_BINARY"]
    with Cluster("upgrade-publishes-queued-saves-twice", 16300, server_count=10, device_count=1) as cluster:
        violations = find_violations(cluster)
    exit_with_result(violations)
