"""A server shows `drained` only once 10 others hold its parts, also if those cannot connect to it."""
from harness import *

is_control, violations = "control" in sys.argv[1:], []
with Cluster("drain-behind-one-way-cut", 16900, server_count=21, device_count=2, repair_after="10s", use_proxy=True) as cluster:
    (writer, reader), admin_home = cluster.devices, f"{cluster.directory}/admin"
    old_servers, new_servers = cluster.servers[:10], cluster.servers[10:]
    read_grid_status = lambda: json.loads(run_command("grid", "status", "--json", "--home", admin_home).stdout)
    list_states = lambda: [server["state"].lower() for server in read_grid_status()["servers"]]
    # The first start of a device needs a barrier, so all servers run once.
    assert start_nodes(cluster.servers + [writer]) and writer.wait_for_state("synced", 120)
    assert wait_until(lambda: list_states() == ["ready"] * 21, 90, 2) is not None
    for server in new_servers:
        server.stop_daemon(signal.SIGTERM)
    contents = {f"drawing-{index}.dwg": os.urandom(20_000) for index in range(5)}
    for path, content in contents.items():
        writer.write_file(path, content)
    assert writer.wait_for_state("acknowledged", 120)
    writer.stop_daemon(signal.SIGTERM)

    # The trigger: a firewall refuses connections from the new servers to the old ones. All other connections work.
    if not is_control:
        cluster.set_link_mode("firewall", [server.name for server in new_servers], old_servers, "reset")
    assert start_nodes(new_servers)
    log_message("all servers ready after", wait_until(lambda: list_states() == ["ready"] * 21, 90, 2), "s")
    run_command("admin", "drain", *range(10), "--home", admin_home)
    elapsed = wait_until(lambda: list_states()[:10] == ["drained"] * 10, 90, 2)
    log_message(f"drained after {elapsed} s:\n" + run_command("grid", "status", "--home", admin_home).stdout)
    assert elapsed is not None or not is_control
    removal = run_command("admin", "remove-server", *range(10), "--home", admin_home)
    log_message("remove-server without --force exited with", removal.returncode, removal.stderr)
    if removal.returncode == 0:
        for server in old_servers:
            server.stop_daemon(signal.SIGTERM)
    cluster.clear_link_mode("firewall")
    assert start_nodes([reader])
    count_readable = lambda: sum(reader.read_file(path) == content for path, content in contents.items())
    if wait_until(lambda: count_readable() == len(contents), 70, 1) is None:
        violations.append(f"a reader has {count_readable()} of {len(contents)} acknowledged files after drain and remove-server")
    log_message("reader synced:", reader.wait_for_state("synced", 10), "grid verify:", cluster.verify_grid())
    exit_with_result(violations + cluster.list_exited_nodes())
