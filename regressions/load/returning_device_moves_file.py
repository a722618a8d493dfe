"""Checks that a laptop that returns through a checkpoint moves no file because of an old rename of its directory's name."""
import os, shutil, sys, time
from harness import Cluster, exit_with_result, list_files, start_nodes, wait_until

IS_CONTROL = sys.argv[1:] == ["control"]
FOLLOW_UP_TIMEOUT_SECONDS = 30


def wait_for_sync(devices):
    for state in ("acknowledged", "synced"):
        for device in devices:
            if not device.wait_for_state(state, 60):
                raise RuntimeError(f"{device.name} did not reach {state} within 60 s")


def list_project_files(device):
    return sorted(path for path in list_files(device.root) if path != "heartbeat.txt")


def is_history_collected(device):
    device.write_file("heartbeat.txt", str(time.time()).encode())
    return device.call_api("history", folder="a", path="Draft/second.dwg", limit=10).get("versions") == []


with Cluster("returning-device", 17900, server_count=10, device_count=3, retention="20s") as cluster:
    if not start_nodes(cluster.nodes):
        raise RuntimeError("a node did not start")
    office, colleague, laptop = cluster.devices
    office.write_file("Draft/first.dwg", b"first")
    wait_for_sync(cluster.devices)
    if not IS_CONTROL:
        laptop.call_api("pause", "POST")

    os.rename(f"{office.root}/Draft", f"{office.root}/Final")
    time.sleep(4)
    office.write_file("Draft/second.dwg", b"second")
    wait_for_sync([office, colleague])

    # The new file survives the concurrent delete of the second directory named Draft.
    colleague.call_api("pause", "POST")
    colleague.write_file("Draft/third.dwg", b"third")
    shutil.rmtree(f"{office.root}/Draft")
    wait_for_sync([office])
    colleague.call_api("resume", "POST")
    wait_for_sync([office, colleague])
    if wait_until(lambda: is_history_collected(office), 150, 3) is None:
        raise RuntimeError("the history was not collected within 150 s")
    expected_paths = ["Draft/third.dwg", "Final/first.dwg"]
    if list_project_files(office) != expected_paths:
        raise RuntimeError(f"unexpected files before the return: {list_project_files(office)}")

    laptop.call_api("resume", "POST")
    wait_for_sync(cluster.devices)
    wait_until(lambda: list_project_files(office) != expected_paths, FOLLOW_UP_TIMEOUT_SECONDS)
    wait_for_sync(cluster.devices)
    violations = [f"{device.name}: expected {expected_paths}, got {list_project_files(device)}"
                  for device in cluster.devices if list_project_files(device) != expected_paths]
exit_with_result(violations)
