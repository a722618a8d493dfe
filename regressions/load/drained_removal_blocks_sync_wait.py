"""After 9 drained servers were removed, 2 stopped servers of the other 12 must not stop sync waits."""
from harness import *

is_control, violations = "control" in sys.argv[1:], []
with Cluster("drained-removal-blocks-sync-wait", 16300, server_count=21, device_count=1, repair_after="60s") as cluster:
    (device,), admin_home = cluster.devices, f"{cluster.directory}/admin"
    missing_server, restarted_server, old_servers = cluster.servers[0], cluster.servers[1], cluster.servers[12:]
    old_numbers = [server.index for server in old_servers]
    list_states = lambda: [server["state"].lower() for server in
                           json.loads(run_command("grid", "status", "--json", "--home", admin_home).stdout)["servers"]]
    assert start_nodes(cluster.nodes) and device.wait_for_state("synced", 120)
    device.write_file("plan.dwg", b"plan")
    assert device.wait_for_state("acknowledged", 120)
    assert wait_until(lambda: list_states() == ["ready"] * 21, 60, 2) is not None

    # The trigger: one server is missing during the removal. The control stops it afterwards.
    if not is_control:
        missing_server.stop_daemon(signal.SIGTERM)
        time.sleep(63)
    run_command("admin", "drain", *old_numbers, "--home", admin_home).check_returncode()
    assert wait_until(lambda: list_states()[1:] == ["ready"] * 11 + ["drained"] * 9, 60, 2) is not None, list_states()
    run_command("admin", "remove-server", *old_numbers, "--home", admin_home).check_returncode()
    for server in old_servers:
        server.stop_daemon()
    time.sleep(10)
    assert device.wait_for_state("synced", 30)
    missing_server.stop_daemon(signal.SIGTERM)
    restarted_server.stop_daemon(signal.SIGTERM)

    device.write_file("notes.txt", b"notes")
    assert device.wait_for_state("acknowledged", 30)
    is_synced = device.wait_for_state("synced", 45)
    log_message("synced:", is_synced, device.get_status(), list_states())
    if not is_synced:
        violations.append("wait --until synced timed out after 45 s with 10 of 12 servers ready")
        log_message("synced after repair_after:", device.wait_for_state("synced", 40))
    exit_with_result(violations + cluster.list_exited_nodes())
