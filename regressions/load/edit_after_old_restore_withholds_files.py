"""Checks that a plain edit of .fletteignore publishes the uncovered files of a device that returns through a checkpoint.

Control: the ignore file was not moved away and back before the device left.
"""
import os, sys, time
from harness import Cluster, exit_with_result, list_files, start_nodes, wait_until

IS_CONTROL = sys.argv[1:] == ["control"]
CHECKPOINT_DELAY_SECONDS = 50


def wait_for_sync(devices):
    for state in ("acknowledged", "synced"):
        for device in devices:
            if not device.wait_for_state(state, 60):
                raise RuntimeError(f"{device.name} did not reach {state} within 60 s")


with Cluster("old-restore", 17900, server_count=10, device_count=2, retention="3m") as cluster:
    if not start_nodes(cluster.nodes):
        raise RuntimeError("a node did not start")
    office, laptop = cluster.devices
    office.write_file(".fletteignore", b"*.pdf\n")
    wait_for_sync(cluster.devices)
    if not IS_CONTROL:
        for source, target in ((".fletteignore", "rules.txt"), ("rules.txt", ".fletteignore")):
            os.rename(f"{office.root}/{source}", f"{office.root}/{target}")
            time.sleep(2)
            wait_for_sync(cluster.devices)
    laptop.write_file("offer.pdf", b"offer")
    wait_for_sync(cluster.devices)

    laptop.call_api("pause", "POST")
    office.write_file(".fletteignore", b"*.bak\n")
    for index in range(1000):
        office.write_file(f"Import/{index}", b"text")
    wait_for_sync([office])
    time.sleep(CHECKPOINT_DELAY_SECONDS)
    laptop.call_api("resume", "POST")
    wait_for_sync(cluster.devices)
    wait_until(lambda: "offer.pdf" in list_files(office.root), 20)
    wait_for_sync(cluster.devices)
    violations = [] if "offer.pdf" in list_files(office.root) else [f"offer.pdf is not published: {laptop.call_api('status')}"]
exit_with_result(violations)
