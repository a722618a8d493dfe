"""After a completed rejoin, a file that its user moves back into the folder must be published, not removed."""
import os, shutil, sys, time
from harness import Cluster, exit_with_result, log_message, run_command, start_nodes, wait_until

IS_CONTROL = "control" in sys.argv
CONTENT = b"signed contract"


def require_condition(condition, description):
    if not condition:
        raise RuntimeError(f"setup failed: {description}")


def sync_devices(*devices):
    for state in ("acknowledged", "synced"):
        require_condition(all(device.wait_for_state(state, 90) for device in devices), f"the devices are {state}")


def is_collected(device):
    return device.call_api("history", folder="a", path="contract.pdf", limit=10).get("versions") == []


def find_violations(cluster):
    desktop, laptop = cluster.devices
    archived_path = f"{cluster.directory}/contract.pdf"
    desktop.write_file("contract.pdf", CONTENT)
    desktop.write_file("plan.dwg", b"plan")
    require_condition(start_nodes(cluster.nodes), "the nodes start")
    sync_devices(desktop, laptop)
    time.sleep(3)

    run_command("folder", "leave", "a", "--home", laptop.home).check_returncode()
    os.rename(f"{laptop.root}/contract.pdf", archived_path)
    os.remove(f"{laptop.root}/plan.dwg")
    if IS_CONTROL:
        shutil.rmtree(f"{laptop.root}/.flette")
    os.remove(f"{desktop.root}/contract.pdf")
    sync_devices(desktop)
    require_condition(wait_until(lambda: is_collected(desktop), 120, 2) is not None, "the retention ends")

    run_command("folder", "join", "a", laptop.root, "--home", laptop.home).check_returncode()
    sync_devices(laptop)
    time.sleep(10)
    os.rename(archived_path, f"{laptop.root}/contract.pdf")
    sync_devices(laptop, desktop)
    time.sleep(5)
    log_message("status:", laptop.get_status())
    log_message("copies in .flette:", [name for directory, _, names in os.walk(f"{laptop.root}/.flette") for name in names
                                       if os.path.getsize(f"{directory}/{name}") == len(CONTENT)])
    return [f"{device.name} lacks contract.pdf, and the history has no version of it"
            for device in cluster.devices if device.read_file("contract.pdf") != CONTENT]


if __name__ == "__main__":
    with Cluster("rejoin-removes-recreated-file", 19000, server_count=10, retention="10s") as cluster:
        violations = find_violations(cluster)
    exit_with_result(violations)
