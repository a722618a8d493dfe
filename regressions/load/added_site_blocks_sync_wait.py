"""After 10 servers are added and one server of the grid is down, sync waits complete without repair_after."""
from concurrent.futures import ThreadPoolExecutor
from harness import *

# The control adds 9 servers instead of 10, also with one of them down.
ADDED_COUNT, BASE_PORT, violations = 9 if "control" in sys.argv[1:] else 10, int(os.environ.get("BASE_PORT", 17500)), []
with Cluster("added-site-blocks-sync-wait", BASE_PORT, server_count=10, device_count=1) as cluster:
    laptop, admin_home, invitation = cluster.devices[0], f"{cluster.directory}/admin", f"{cluster.directory}/grid.invitation"
    assert start_nodes(cluster.nodes)
    laptop.write_file("plan.dwg", b"version 1")
    assert laptop.wait_for_state("synced", 120)

    def initialize_server(server):
        address = f"127.0.0.1:{BASE_PORT + server.index}"
        run_command("server", "init", "--home", server.home, "--invitation", invitation, "--address", address, "--listen", address).check_returncode()

    added_servers = [Node(cluster, "server", 10 + index) for index in range(ADDED_COUNT)]
    cluster.nodes += added_servers
    run_command("admin", "invite", invitation, "--home", admin_home).check_returncode()
    list(ThreadPoolExecutor(3).map(initialize_server, added_servers))
    assert start_nodes(added_servers[:-1])
    requests = [f"{server.home}/enrollment-request" for server in added_servers]
    run_command("admin", "approve", *requests, "--trust-channel", "--home", admin_home).check_returncode()
    assert wait_until(lambda: laptop.get_status().get("reachable") == 9 + ADDED_COUNT, 90) is not None

    is_synced = laptop.wait_for_state("synced", 75)
    servers = json.loads(run_command("grid", "status", "--json", "--home", admin_home).stdout)["servers"]
    log_message(f"is_synced={is_synced}", [server["state"] for server in servers])
    if not is_synced:
        violations.append(f"wait --until synced timed out after 75 s with {9 + ADDED_COUNT} of {10 + ADDED_COUNT} servers reachable")
    exit_with_result(violations + cluster.list_exited_nodes())
