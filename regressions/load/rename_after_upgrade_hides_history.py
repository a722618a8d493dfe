"""The history must follow a rename also for the versions that release 0.1.0 saved."""
import os, signal, sys, time
import harness
from harness import Cluster, exit_with_result, list_files, run_command, start_nodes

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
    restore_millis = int(time.time() * 1000)
    time.sleep(1)
    device.write_file("Site/draft.dwg", b"damaged content")
    wait_for_sync()
    if not IS_CONTROL:
        harness.FLETTE_BINARY = NEW_BINARY
        for node in cluster.nodes:
            node.stop_daemon(signal.SIGTERM)
        require_condition(start_nodes(cluster.nodes), "the upgraded nodes start")
        wait_for_sync()
    os.rename(f"{device.root}/Site/draft.dwg", f"{device.root}/Site/final.dwg")
    wait_for_sync()

    history = device.call_api("history", folder="a", path="Site/final.dwg", limit=10)
    sizes = [version["size"] for version in history["versions"] if version["kind"] == "file"]
    if sizes != [15, 6]:
        violations.append(f"the history has the sizes {sizes} with is_partial={history['is_partial']}; expected [15, 6]")
    result = run_command("restore", "a/Site", "--at", restore_millis, "--home", device.home)
    tree = {path: device.read_file(path) for path in list_files(device.root)}
    if tree != {"Site/final.dwg": b"intact"}:
        violations.append(f"restore --at exited with {result.returncode} and left {tree}; expected b'intact' in Site/final.dwg only")
    return violations


if __name__ == "__main__":
    if not IS_CONTROL:
        harness.FLETTE_BINARY = os.environ["RELEASED_BINARY"]
    with Cluster("rename-after-upgrade-hides-history", 16300, server_count=10, device_count=1) as cluster:
        violations = find_violations(cluster)
    exit_with_result(violations)
