"""wait --until synced must not succeed without an acknowledged save after one of its holders was removed without a drain."""
from harness import *

is_control, violations = "control" in sys.argv[1:], []
with Cluster("barrier-after-forced-removal", 16000, server_count=12, device_count=2, use_proxy=True) as cluster:
    (writer, reader), office_servers, branch_servers = cluster.devices, cluster.servers[:10], cluster.servers[10:]
    assert start_nodes(cluster.nodes)
    writer.write_file("plan.dwg", b"version 1")
    assert writer.wait_for_state("acknowledged", 120) and reader.wait_for_state("synced", 60)

    # A branch with 2 servers and the reader is cut off. The administrator reaches both sides.
    cluster.set_link_mode("office to branch", [node.name for node in office_servers + [writer]], branch_servers, "reset")
    cluster.set_link_mode("branch to office", [node.name for node in branch_servers + [reader]], office_servers, "reset")
    assert wait_until(lambda: reader.get_status().get("reachable") == 2, 30) is not None
    writer.write_file("plan.dwg", b"version 2")
    assert writer.wait_for_state("acknowledged", 60)
    office_servers[0].stop_daemon()
    if not is_control and run_command("admin", "remove-server", 0, "--force", "--home", f"{cluster.directory}/admin").returncode != 0:
        log_message("remove-server refused")
    time.sleep(2)

    result = run_command("wait", "--until", "synced", "--timeout", 15, "--home", reader.home)
    if result.returncode == 0 and reader.read_file("plan.dwg") != b"version 2":
        violations.append(f"wait --until synced succeeded with {reader.read_file('plan.dwg')!r}; version 2 was acknowledged before")
    exit_with_result(violations + cluster.list_exited_nodes())
