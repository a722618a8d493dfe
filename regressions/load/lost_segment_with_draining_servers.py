"""A writer must publish a lost prepared segment again while all servers are up and 3 of them are draining."""
from harness import *

is_control, violations = "control" in sys.argv[1:], []
with Cluster("lost-segment-draining", 16000, server_count=23, device_count=2, use_proxy=True) as cluster:
    (writer, reader), admin_home = cluster.devices, f"{cluster.directory}/admin"
    old_servers, new_servers = cluster.servers[:10], cluster.servers[10:]
    assert start_nodes(old_servers + [writer])
    writer.write_file("plan.dwg", b"version 1")
    assert writer.wait_for_state("acknowledged", 120)

    # The writer stops after 10 servers have prepared its segment, and before one receives its commit.
    list_volume_bytes = lambda: [measure_bytes(f"{server.home}/data/volumes") for server in old_servers]
    time.sleep(2)
    initial_bytes, content = list_volume_bytes(), os.urandom(6000)
    cluster.set_link_mode("writer", [writer.name], old_servers, "delay:1.5")
    writer.write_file("plan.dwg", content)
    assert wait_until(lambda: all(now > before + 2000 for now, before in zip(list_volume_bytes(), initial_bytes)), 60, 0.05) is not None
    cluster.set_link_mode("writer", [writer.name], old_servers, "drop_upload")
    time.sleep(5)
    writer.stop_daemon()
    cluster.set_link_mode("writer", [writer.name], old_servers, "reset")
    time.sleep(2)
    cluster.clear_link_mode("writer")

    # The holders are drained and removed. Then 3 further servers start draining, or 2 in the control.
    assert start_nodes(new_servers + [reader])
    run_command("admin", "drain", *range(10), "--home", admin_home).check_returncode()
    assert wait_until(lambda: run_command("admin", "remove-server", *range(10), "--home", admin_home).returncode == 0, 120, 2) is not None
    for server in old_servers:
        server.stop_daemon()
    run_command("admin", "drain", *range(10, 12 if is_control else 13), "--home", admin_home).check_returncode()
    assert reader.wait_for_state("synced", 60) and reader.read_file("plan.dwg") == b"version 1"

    assert start_nodes([writer])
    if wait_until(lambda: reader.read_file("plan.dwg") == content, 70) is None:
        violations.append(f"the save has not arrived after 70 s with 13 servers up: {writer.get_status()}")
        writer.write_file("report.pdf", b"later save")
        log_message("a later save arrives after", wait_until(lambda: reader.read_file("report.pdf"), 10), "s;", writer.read_log_tail(500))
    exit_with_result(violations + cluster.list_exited_nodes())
