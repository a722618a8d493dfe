"""Revoking several other devices must not undo the deletes that a laptop with write access has queued offline."""
import os, sys, time
import harness
from harness import Cluster, exit_with_result, log_message, read_file, run_command, start_nodes, wait_until

IS_CONTROL = "control" in sys.argv
FOLDER_NAMES = ["a"] + [f"project{index}" for index in range(14)]
DEVICE_COUNT = 130
# The statements of 12 revocations exceed 1 MiB, so they arrive in several batches. Those of 2 do not.
REVOKED_NAMES = [f"d{index:03d}" for index in range(1, 3 if IS_CONTROL else 13)]


def require_condition(condition, description):
    if not condition:
        raise RuntimeError(f"setup failed: {description}")


def run_with_folders(*arguments):
    return run_command(*arguments, "--folders", ",".join(FOLDER_NAMES))


def list_existing_files(device):
    return [name for name in FOLDER_NAMES if read_file(f"{device.home}/folders/{name}/obsolete.dwg") is not None]


def count_queued_changes(device):
    return sum(folder["queued_count"] for folder in device.call_api("status")["folders"].values())


def find_violations(cluster):
    desktop, laptop = cluster.devices[0], cluster.devices[-1]
    for name in FOLDER_NAMES:
        with open(f"{desktop.home}/folders/{name}/obsolete.dwg", "w") as stream:
            stream.write(name)
    require_condition(start_nodes(cluster.servers + [desktop, laptop]), "the nodes start")
    require_condition(desktop.wait_for_state("acknowledged", 120) and laptop.wait_for_state("synced", 120), "the files sync")
    laptop.call_api("pause", "POST")
    for name in FOLDER_NAMES:
        os.remove(f"{laptop.home}/folders/{name}/obsolete.dwg")
    require_condition(wait_until(lambda: count_queued_changes(laptop) == len(FOLDER_NAMES), 60) is not None, "the deletes are queued")
    time.sleep(5)
    run_command("admin", "revoke", *REVOKED_NAMES, "--home", f"{cluster.directory}/admin").check_returncode()
    log_message("membership bytes:", os.path.getsize(f"{cluster.directory}/admin/membership"))
    laptop.call_api("resume", "POST")
    require_condition(laptop.wait_for_state("synced", 120) and desktop.wait_for_state("synced", 120), "the devices sync")
    return [f"{device.name} has the deleted file in the folders {list_existing_files(device)}"
            for device in (laptop, desktop) if list_existing_files(device)]


if __name__ == "__main__":
    harness.run_command = run_with_folders
    with Cluster("bulk-revocation-undoes-deletes", 19000, server_count=10, device_count=DEVICE_COUNT) as cluster:
        violations = find_violations(cluster)
    exit_with_result(violations)
