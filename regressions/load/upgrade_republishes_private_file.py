"""After the upgrade from 0.1.0, a new change time of an unchanged owner-only or read-only file must publish nothing."""
import os, signal, sys, time
import harness
from harness import Cluster, exit_with_result, list_files, start_nodes

IS_CONTROL = "control" in sys.argv
NEW_BINARY = os.environ["FLETTE_BINARY"]
MODES_BY_PATH = {"deleted.pdf": 0o444, "edited.dwg": 0o600}


def require_condition(condition, description):
    if not condition:
        raise RuntimeError(f"setup failed: {description}")


def sync_devices(*devices):
    for state in ("acknowledged", "synced"):
        require_condition(all(device.wait_for_state(state, 90) for device in devices), f"the devices are {state}")


def find_violations(cluster):
    desktop, laptop = cluster.devices
    for path, mode in MODES_BY_PATH.items():
        laptop.write_file(path, b"first version of " + path.encode())
        os.chmod(f"{laptop.root}/{path}", mode)
    time.sleep(3)
    require_condition(start_nodes(cluster.nodes), "the nodes start")
    sync_devices(laptop, desktop)
    harness.FLETTE_BINARY = NEW_BINARY
    for node in cluster.nodes:
        node.stop_daemon(signal.SIGTERM)
    require_condition(start_nodes(cluster.nodes), "the upgraded nodes start")
    sync_devices(laptop, desktop)

    laptop.call_api("pause", "POST")
    os.remove(f"{desktop.root}/deleted.pdf")
    desktop.write_file("edited.dwg", b"second version")
    sync_devices(desktop)
    for path in MODES_BY_PATH:
        # Like chgrp -R to the present group, this sets only the change time.
        os.chown(f"{laptop.root}/{path}", -1, os.stat(f"{laptop.root}/{path}").st_gid)
    time.sleep(5)
    laptop.call_api("resume", "POST")
    sync_devices(laptop, desktop)
    return [f"{device.name} has {sorted(list_files(device.root))}; expected only edited.dwg"
            for device in cluster.devices if list_files(device.root) != ["edited.dwg"]]


if __name__ == "__main__":
    harness.FLETTE_BINARY = NEW_BINARY if IS_CONTROL else os.environ["RELEASED_BINARY"]
    with Cluster("upgrade-republishes-private-file", 19000, server_count=10) as cluster:
        violations = find_violations(cluster)
    exit_with_result(violations)
