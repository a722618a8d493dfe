"""A working copy that is restored with its .flette before the first start after the upgrade must publish nothing."""
import os, signal, subprocess, sys
import harness
from harness import Cluster, exit_with_result, list_files, start_nodes

IS_CONTROL = "control" in sys.argv
NEW_BINARY = os.environ["FLETTE_BINARY"]


def require_condition(condition, description):
    if not condition:
        raise RuntimeError(f"setup failed: {description}")


def sync_devices(*devices):
    for state in ("acknowledged", "synced"):
        require_condition(all(device.wait_for_state(state, 90) for device in devices), f"the devices are {state}")


def find_violations(cluster):
    desktop, laptop = cluster.devices
    desktop.write_file("plan.dwg", b"first version")
    require_condition(start_nodes(cluster.nodes), "the nodes start")
    sync_devices(desktop, laptop)
    backup_directory = f"{cluster.directory}/backup"
    subprocess.run(["cp", "-a", laptop.root, backup_directory], check=True)
    desktop.write_file("plan.dwg", b"second version")
    desktop.write_file("report.pdf", b"report")
    sync_devices(desktop, laptop)
    for node in cluster.nodes:
        node.stop_daemon(signal.SIGTERM)
    subprocess.run(["rm", "-rf", laptop.root], check=True)
    subprocess.run(["cp", "-a", backup_directory, laptop.root], check=True)
    harness.FLETTE_BINARY = NEW_BINARY
    require_condition(start_nodes(cluster.nodes), "the upgraded nodes start")
    sync_devices(laptop, desktop)
    tree = {path: desktop.read_file(path) for path in list_files(desktop.root)}
    expected_tree = {"plan.dwg": b"second version", "report.pdf": b"report"}
    return [] if tree == expected_tree else [f"{desktop.name} has {tree}; expected {expected_tree}"]


if __name__ == "__main__":
    harness.FLETTE_BINARY = NEW_BINARY if IS_CONTROL else os.environ["RELEASED_BINARY"]
    with Cluster("restore-before-first-upgraded-start", 19000, server_count=10) as cluster:
        violations = find_violations(cluster)
    exit_with_result(violations)
