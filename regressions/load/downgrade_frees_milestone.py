"""A temporary return to the previous release must not destroy a milestone.

Usage: downgrade_frees_milestone.py [control]. Needs PROTOCOL_3_BINARY.

Promises: a listed milestone restores byte for byte until it expires (docs/guarantees.md). A reader accepts only the format versions
that it knows, and a change that an older release would miss needs a new version (docs/formats/README.md).
Steps: a device creates a milestone for 10 years and overwrites its file, and the retention passes. The operator runs the servers
on the previous release for 90 s, as after an upgrade that is undone, and then upgrades them again.
Expected: the previous release refuses the servers' homes, or the milestone is restorable.
Got: the previous release starts without a warning and frees the content. The milestone is still listed, and has 0 of 10 shares.
Control: the servers are restarted on the same release.
"""
import os, signal, sys, time
import harness
from harness import Cluster, exit_with_result, log_message, read_file, run_command, start_nodes

IS_CONTROL: bool = "control" in sys.argv[1:]
CURRENT_BINARY: str = os.environ["FLETTE_BINARY"]
# Unreferenced ranges are freed after a quarter of the retention, and at least 60 s.
DOWNGRADE_SECONDS: int = 90


def restart_nodes(nodes: list, binary: str) -> bool:
    for node in nodes:
        node.stop_daemon(signal.SIGTERM)
    harness.FLETTE_BINARY = binary
    are_ready: bool = start_nodes(nodes)
    harness.FLETTE_BINARY = CURRENT_BINARY
    return are_ready


with Cluster("downgrade-frees-milestone", 26000, server_count=10, device_count=1, retention="4s") as cluster:
    (device,) = cluster.devices
    issued_content: bytes = os.urandom(300_000)
    output_path: str = f"{cluster.directory}/restored.dwg"
    assert start_nodes(cluster.nodes)
    device.write_file("Drawings/plan.dwg", issued_content)
    run_command("milestone", "create", "a/Drawings", "Permit set", "--keep", "10y", "--home", device.home).check_returncode()
    device.write_file("Drawings/plan.dwg", b"later version")
    assert device.wait_for_state("acknowledged", 120)
    time.sleep(25)
    device.stop_daemon(signal.SIGTERM)

    if restart_nodes(cluster.servers, CURRENT_BINARY if IS_CONTROL else os.environ["PROTOCOL_3_BINARY"]):
        time.sleep(DOWNGRADE_SECONDS)
    log_message("log of server 0:", cluster.servers[0].read_log_tail(500))
    assert restart_nodes(cluster.nodes, CURRENT_BINARY) and device.wait_for_state("synced", 120)

    log_message(run_command("milestone", "list", "--home", device.home).stdout)
    result = run_command("restore", "a/Drawings/plan.dwg", "--milestone", "Permit set", "--output", output_path, "--home", device.home)
    is_restored: bool = read_file(output_path) == issued_content
    exit_with_result([] if is_restored else [f"the milestone is not restorable: {result.stderr.strip()}"])
