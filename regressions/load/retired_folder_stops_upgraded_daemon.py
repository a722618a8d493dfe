"""A device that has joined a folder to which it has no access any more must survive its upgrade.

Promises: CHANGELOG.md, "Upgrading from ccf68664": devices are upgraded in place. docs/commands.md: only a fatal I/O error
or a defect stops a daemon. docs/administration.md: devices keep a retired folder until they leave it.
Steps: under ccf68664 (PROTOCOL_3_BINARY), retire the joined folder, or with `--unshare` unshare it. Upgrade all nodes, and wait 20 s.
Expected: the daemon keeps running. After the access returns, it publishes a save.
Got: 10 s after its first start, it exits with "store .../state/folder-ID.db is closed; correct that, or free space if the
disk is full". None of its folders syncs until it is started again.
Control: the access returns before the upgrade.
"""
import harness
from harness import *

IS_CONTROL, IS_UNSHARED = "--control" in sys.argv, "--unshare" in sys.argv
CURRENT_BINARY = harness.FLETTE_BINARY
harness.FLETTE_BINARY = os.environ["PROTOCOL_3_BINARY"]
violations = []

with Cluster("retired-upgrade", 26500, server_count=10, device_count=1) as cluster:
    device = cluster.devices[0]

    def set_access(is_granted):
        if IS_UNSHARED:
            arguments = ["share" if is_granted else "unshare", "a", device.name]
        else:
            arguments = ["retire-folder", "a", *(["--cancel"] if is_granted else [])]
        run_command("admin", *arguments, "--home", f"{cluster.directory}/admin").check_returncode()

    assert start_nodes(cluster.nodes)
    device.write_file("Plans/roof.dwg", b"first version")
    assert device.wait_for_state("synced", 60)
    set_access(False)
    assert wait_until(lambda: device.get_status().get("problems"), 60) is not None
    if IS_CONTROL:
        set_access(True)
        assert device.wait_for_state("synced", 60)
    for node in cluster.nodes:
        node.stop_daemon(signal.SIGTERM)
    harness.FLETTE_BINARY = CURRENT_BINARY
    assert start_nodes(cluster.nodes)
    if wait_until(device.has_exited, 20) is not None:
        violations.append(f"the daemon has exited: {device.read_log_tail(300)}")
        assert start_nodes([device])
    set_access(True)
    device.write_file("Plans/roof.dwg", b"second version")
    if not device.wait_for_state("synced", 60):
        violations.append(f"the device does not sync: {device.get_status()}")
exit_with_result(violations)
