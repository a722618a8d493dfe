"""A rename after the upgrade must carry a concurrent edit that was saved under 0.1.0, and not revive the replaced version.

With `checkpoint`, that edit equals a delete and a new file (`recreated`), so both files must stay.
With `restart`, the laptop merges the edit while a writer has the file open, and the rename follows while its daemon is stopped.
"""
import os, signal, sys, time
import harness
from harness import Cluster, exit_with_result, list_files, start_nodes

IS_CONTROL = "control" in sys.argv
USES_CHECKPOINT = "checkpoint" in sys.argv
NEW_BINARY = os.environ["FLETTE_BINARY"]


def require_condition(condition, description):
    if not condition:
        raise RuntimeError(f"setup failed: {description}")


def sync_devices(*devices):
    for state in ("acknowledged", "synced"):
        require_condition(all(device.wait_for_state(state, 90) for device in devices), f"the devices are {state}")


def is_history_collected(device):
    """Returns whether a checkpoint has replaced the log up to the delete of marker.txt."""
    device.write_file("heartbeat.txt", str(time.time()).encode())
    return device.call_api("history", folder="a", path="marker.txt", limit=10).get("versions") == []


def collect_history(device):
    device.write_file("marker.txt", b"marker")
    sync_devices(device)
    os.remove(f"{device.root}/marker.txt")
    sync_devices(device)
    require_condition(harness.wait_until(lambda: is_history_collected(device), 150, 3) is not None, "the history is collected")
    os.remove(f"{device.root}/heartbeat.txt")
    sync_devices(device)


def find_violations(cluster):
    desktop, laptop = cluster.devices
    desktop.write_file("draft.dwg", b"first version")
    require_condition(start_nodes(cluster.nodes), "the nodes start")
    sync_devices(desktop, laptop)
    laptop.call_api("pause", "POST")
    if "recreated" in sys.argv:
        os.remove(f"{desktop.root}/draft.dwg")
        sync_devices(desktop)
    desktop.write_file("draft.dwg", b"second version")
    sync_devices(desktop)
    harness.FLETTE_BINARY = NEW_BINARY
    for node in cluster.nodes:
        node.stop_daemon(signal.SIGTERM)
    require_condition(start_nodes(cluster.nodes), "the upgraded nodes start")
    time.sleep(3)
    if USES_CHECKPOINT:
        collect_history(desktop)
    if "restart" in sys.argv:
        with open(f"{laptop.root}/draft.dwg", "r+b"):
            laptop.call_api("resume", "POST")
            desktop.write_file("marker.txt", b"marker")
            require_condition(harness.wait_until(lambda: "marker.txt" in list_files(laptop.root), 30) is not None, "the log is merged")
            os.remove(f"{desktop.root}/marker.txt")
            laptop.stop_daemon(signal.SIGTERM)
        require_condition(laptop.read_file("draft.dwg") == b"first version", "the edit is not installed")
    os.rename(f"{laptop.root}/draft.dwg", f"{laptop.root}/final.dwg")
    if "restart" in sys.argv:
        require_condition(start_nodes([laptop]), "the laptop restarts")
    time.sleep(5)
    laptop.call_api("resume", "POST")
    sync_devices(laptop, desktop)
    read_tree = lambda device: {path: device.read_file(path) for path in list_files(device.root)}
    expected_tree = {"final.dwg": b"second version"}
    if USES_CHECKPOINT:
        expected_tree = {"draft.dwg": b"second version", "final.dwg": b"first version"}
    harness.wait_until(lambda: all(read_tree(device) == expected_tree for device in cluster.devices), 30)
    return [f"{device.name} has {read_tree(device)}; expected {expected_tree}"
            for device in cluster.devices if read_tree(device) != expected_tree]


if __name__ == "__main__":
    harness.FLETTE_BINARY = NEW_BINARY if IS_CONTROL else os.environ["RELEASED_BINARY"]
    options = {"retention": "20s"} if USES_CHECKPOINT else {}
    with Cluster("rename-against-edit-before-upgrade", 19000, server_count=10, **options) as cluster:
        violations = find_violations(cluster)
    exit_with_result(violations)
