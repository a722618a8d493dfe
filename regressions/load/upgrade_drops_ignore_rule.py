"""An ignore rule that worked under 0.1.0 must keep local edits unpublished after the upgrade."""
import os, signal, sys, time
import harness
from harness import Cluster, exit_with_result, list_files, start_nodes

IS_CONTROL = "control" in sys.argv
NEW_BINARY = os.environ["FLETTE_BINARY"]
# Both names are valid rules in 0.1.0. The new release takes " #B/" for a comment, and rejects the line.
DIRECTORY = "Option B" if IS_CONTROL else "Option #B"


def require_condition(condition, description):
    if not condition:
        raise RuntimeError(f"setup failed: {description}")


def sync_devices(*devices):
    for state in ("acknowledged", "synced"):
        require_condition(all(device.wait_for_state(state, 90) for device in devices), f"the devices are {state}")


def find_violations(cluster):
    desktop, laptop = cluster.devices
    expected_tree = {f"{DIRECTORY}/fees.xlsx": b"shared fees"}
    for path, content in expected_tree.items():
        desktop.write_file(path, content)
    require_condition(start_nodes(cluster.nodes), "the nodes start")
    sync_devices(desktop, laptop)
    desktop.write_file(".fletteignore", f"{DIRECTORY}/\n".encode())
    sync_devices(desktop, laptop)
    time.sleep(3)
    laptop.write_file(f"{DIRECTORY}/fees.xlsx", b"private fees")
    sync_devices(laptop, desktop)
    read_tree = lambda: {path: desktop.read_file(path) for path in list_files(desktop.root) if path != ".fletteignore"}
    require_condition(read_tree() == expected_tree, "release 0.1.0 applies the rule")
    harness.FLETTE_BINARY = NEW_BINARY
    for node in cluster.nodes:
        node.stop_daemon(signal.SIGTERM)
    require_condition(start_nodes(cluster.nodes), "the upgraded nodes start")
    harness.wait_until(lambda: read_tree() != expected_tree, 20)
    harness.log_message(laptop.get_status())
    return [] if read_tree() == expected_tree else [f"{desktop.name} has {read_tree()}; expected {expected_tree}"]


if __name__ == "__main__":
    harness.FLETTE_BINARY = os.environ["RELEASED_BINARY"]
    with Cluster("upgrade-drops-ignore-rule", 19000, server_count=10) as cluster:
        violations = find_violations(cluster)
    exit_with_result(violations)
