"""A temporary return to the previous release must not delete the archive of a purged folder.

Usage: downgrade_deletes_purged_archive.py [control]. Needs PROTOCOL_3_BINARY.

Promise: the servers free an archived folder's files only after both a purge and the end of the archive (docs/milestones.md).
Steps: with default settings, a folder is archived for 10 years and purged. The servers run the previous release for 20 s, as after
an upgrade that is undone, and are then upgraded again.
Expected: the previous release refuses the servers' homes, or the archive is restorable.
Got: no server lists the archive any more.
Control: the servers are restarted on the same release.
"""
import os, signal, sys, time
import harness
from harness import Cluster, exit_with_result, read_file, run_command, start_nodes

IS_CONTROL: bool = "control" in sys.argv[1:]
CURRENT_BINARY: str = os.environ["FLETTE_BINARY"]

with Cluster("downgrade-deletes-purged-archive", 26900, server_count=10, device_count=1) as cluster:
    (device,) = cluster.devices
    admin_home, output_path = f"{cluster.directory}/admin", f"{cluster.directory}/restored.dwg"
    content: bytes = os.urandom(200_000)
    assert start_nodes(cluster.nodes)
    device.write_file("plan.dwg", content)
    assert device.wait_for_state("acknowledged", 120)
    run_command("admin", "archive-folder", "a", "--keep", "10y", "--home", admin_home).check_returncode()
    run_command("admin", "purge-folder", "a", "--force", "--home", admin_home).check_returncode()
    time.sleep(8)

    for node in cluster.nodes:
        node.stop_daemon(signal.SIGTERM)
    harness.FLETTE_BINARY = CURRENT_BINARY if IS_CONTROL else os.environ["PROTOCOL_3_BINARY"]
    if start_nodes(cluster.servers):
        time.sleep(20)
    for server in cluster.servers:
        server.stop_daemon(signal.SIGTERM)
    harness.FLETTE_BINARY = CURRENT_BINARY
    assert start_nodes(cluster.nodes)
    time.sleep(8)

    result = run_command("restore", "a/plan.dwg", "--milestone", "archive", "--output", output_path, "--home", device.home)
    exit_with_result([] if read_file(output_path) == content else [f"the archive is not restorable: {result.stderr.strip()}"])
