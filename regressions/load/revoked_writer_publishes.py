"""A save that a device makes after its revocation was published must not replace a version on other devices."""
from harness import *

is_control, violations = "control" in sys.argv[1:], []
with Cluster("revoked-writer-publishes", 16000, server_count=12, device_count=2, use_proxy=True) as cluster:
    (laptop, desktop), office_servers, branch_servers = cluster.devices, cluster.servers[:10], cluster.servers[10:]
    assert start_nodes(cluster.nodes)
    desktop.write_file("plan.dwg", b"version 1")
    assert desktop.wait_for_state("acknowledged", 120) and laptop.wait_for_state("synced", 60)

    # The administrator is in a branch with 2 servers, which is cut off from the laptop and the other 10.
    if not is_control:
        cluster.set_link_mode("office to branch", [node.name for node in office_servers + [laptop]], branch_servers, "reset")
        cluster.set_link_mode("branch to office", [node.name for node in branch_servers + [desktop]] + ["other"], office_servers, "reset")
        time.sleep(1)
    result = run_command("admin", "revoke", laptop.name, "--home", f"{cluster.directory}/admin")
    log_message("revoke:", result.returncode, result.stdout, result.stderr[:300])
    laptop.write_file("plan.dwg", b"saved after the revocation")
    log_message("acknowledged:", laptop.wait_for_state("acknowledged", 10))
    cluster.clear_link_mode("office to branch")
    cluster.clear_link_mode("branch to office")
    assert wait_until(lambda: desktop.get_status().get("reachable") == 12, 60) is not None and desktop.wait_for_state("synced", 60)
    if result.returncode == 0 and desktop.read_file("plan.dwg") != b"version 1":
        violations.append(f"revoke exited with 0, and the desktop later has {desktop.read_file('plan.dwg')!r}")
    exit_with_result(violations + cluster.list_exited_nodes())
