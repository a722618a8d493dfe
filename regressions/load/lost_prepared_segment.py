"""After a writer has republished a lost prepared segment, sync waits on other devices must complete.

With `upgrade`, ccf6866 has prepared the segment, and it has a delete.
"""
import harness
from harness import *

is_control, violations = "control" in sys.argv[1:], []
is_upgrade, new_binary = "upgrade" in sys.argv[1:], harness.FLETTE_BINARY
if is_upgrade:
    harness.FLETTE_BINARY = os.environ["PROTOCOL_3_BINARY"]
with Cluster("lost-prepared-segment", 16800, server_count=10, device_count=2, retention="8s", use_proxy=True) as cluster:
    (writer, reader), admin_home = cluster.devices, f"{cluster.directory}/admin"
    assert start_nodes(cluster.nodes) and writer.wait_for_state("synced", 120)
    writer.write_file("plan.dwg", b"version 1")
    assert writer.wait_for_state("acknowledged", 120) and reader.wait_for_state("synced", 120)
    # The folder gets a checkpoint, and then the default retention.
    assert wait_until(lambda: any(b"wrote a checkpoint" in read_file(device.log_path) for device in cluster.devices), 90) is not None
    run_command("admin", "set-retention", "a", "30d", "--home", admin_home).check_returncode()
    time.sleep(8)

    # The writer crashes after 10 servers have prepared its segment, and before one receives its commit.
    list_volume_bytes = lambda: [measure_bytes(f"{server.home}/data/volumes") for server in cluster.servers]
    initial_bytes, content = list_volume_bytes(), None if is_upgrade else os.urandom(6000)
    cluster.set_link_mode("writer", [writer.name], cluster.servers, "delay:1.5")
    if is_upgrade:
        os.remove(f"{writer.root}/plan.dwg")
    else:
        writer.write_file("plan.dwg", content)
    assert wait_until(lambda: all(now > before + (0 if is_upgrade else 2000) for now, before in zip(list_volume_bytes(), initial_bytes)), 60, 0.05) is not None
    cluster.set_link_mode("writer", [writer.name], cluster.servers, "drop_upload")
    time.sleep(5)
    writer.stop_daemon()
    cluster.set_link_mode("writer", [writer.name], cluster.servers, "reset")
    time.sleep(2)
    cluster.clear_link_mode("writer")
    assert reader.wait_for_state("synced", 60) and reader.read_file("plan.dwg") == b"version 1"

    if is_upgrade:
        harness.FLETTE_BINARY = new_binary
        for node in [*cluster.servers, reader]:
            node.stop_daemon()
        assert start_nodes([*cluster.servers, reader])

    # Disks are replaced 4 at a time, with a complete repair in between. The control replaces 7 in all.
    for servers in (cluster.servers[:4], cluster.servers[4:7 if is_control else 8]):
        for server in servers:
            server.stop_daemon()
            shutil.rmtree(f"{server.home}/data")
        assert start_nodes(servers) and wait_until(lambda: cluster.verify_grid()[0], 90, 3) is not None

    assert start_nodes([writer])
    log_message("writer acknowledged:", writer.wait_for_state("acknowledged", 90),
                "reader has the save after", wait_until(lambda: reader.read_file("plan.dwg") == content, 60), "s")
    is_synced = reader.wait_for_state("synced", 180)
    log_message("reader synced:", is_synced, reader.get_status(), cluster.verify_grid(), writer.read_log_tail(800), reader.read_log_tail(600))
    if not is_synced:
        violations.append("wait --until synced on the reader timed out after 180 s with all servers up")
    if reader.read_file("plan.dwg") != content:
        violations.append("the reader lacks the republished save")
    exit_with_result(violations + cluster.list_exited_nodes())
