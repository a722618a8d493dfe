"""One server of 12 that accepts connections but cannot open any must not stop collection on the others."""
from harness import *

is_control, violations = "control" in sys.argv[1:], []
with Cluster("one-way-cut-stops-collection", 16400, server_count=12, device_count=1, retention="5s", repair_after="10s",
             use_proxy=True) as cluster:
    (writer,), admin_home = cluster.devices, f"{cluster.directory}/admin"
    read_servers = lambda: json.loads(run_command("grid", "status", "--json", "--home", admin_home).stdout)["servers"]
    assert start_nodes(cluster.nodes) and writer.wait_for_state("synced", 120)
    assert wait_until(lambda: all(server["state"].lower() == "ready" for server in read_servers()), 60, 2) is not None
    writer.write_file("temporary.bin", os.urandom(3 << 20))
    assert writer.wait_for_state("acknowledged", 120)
    cut_server = cluster.servers[0]
    # The writer is at another site than cut_server. The control also cuts the peers' connections to cut_server.
    cluster.set_link_mode("outbound", [cut_server.name], cluster.servers, "reset")
    cluster.set_link_mode("inbound", ["*"] if is_control else [writer.name], [cut_server], "reset")
    os.remove(f"{writer.root}/temporary.bin")
    assert writer.wait_for_state("acknowledged", 120)
    sum_share_bytes = lambda: sum(server["share_bytes"] for server in read_servers()[1:])
    elapsed = wait_until(lambda: sum_share_bytes() < 1 << 20, 120, 3)
    log_message("freed after", elapsed, "s; states:", [server["state"] for server in read_servers()], "health:", cut_server.call_api("health"))
    if elapsed is None:
        violations.append(f"{sum_share_bytes()} share bytes remain 120 s after the delete, with a retention of 5s and repair_after 10s")
    exit_with_result(violations + cluster.list_exited_nodes())
