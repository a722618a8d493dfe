"""A save that a returning laptop acknowledges must reach other devices, also if removed servers have been started again."""
from harness import *

is_control, violations = "control" in sys.argv[1:], []
with Cluster("save-on-removed-servers", 16000, server_count=21, device_count=2, use_proxy=True) as cluster:
    (laptop, desktop), branch_servers, office_servers = cluster.devices, cluster.servers[:10], cluster.servers[10:]
    assert start_nodes(cluster.nodes) and laptop.wait_for_state("synced", 120)

    # The branch loses power. Its servers hold no version. The laptop then goes offline, and the operator removes them.
    for server in branch_servers:
        server.stop_daemon()
    desktop.write_file("plan.dwg", b"version 1")
    assert desktop.wait_for_state("acknowledged", 120)
    assert wait_until(lambda: laptop.read_file("plan.dwg") == b"version 1", 60) is not None
    laptop.stop_daemon(signal.SIGTERM)
    laptop.write_file("plan.dwg", b"version 2")
    if not is_control:
        run_command("admin", "remove-server", *range(10), "--force", "--home", f"{cluster.directory}/admin").check_returncode()

    # The power returns. The removed servers reach the members, which refuse them.
    assert start_nodes(branch_servers)
    time.sleep(10)
    # The laptop starts in the branch, and its link to the office comes up at most 20 s later.
    cluster.set_link_mode("laptop", [laptop.name], office_servers, "reset")
    assert start_nodes([laptop])
    log_message("acknowledged while only the branch is reachable:", laptop.wait_for_state("acknowledged", 20))
    cluster.clear_link_mode("laptop")

    assert laptop.wait_for_state("acknowledged", 60)
    if wait_until(lambda: desktop.read_file("plan.dwg") == b"version 2", 90) is None:
        violations.append(f"90 s after the acknowledgement the desktop has {desktop.read_file('plan.dwg')!r}")
        for device in cluster.devices:
            log_message(device.name, "synced:", device.wait_for_state("synced", 10), run_command("status", "--home", device.home).stdout,
                        run_command("health", "--home", device.home).stdout)
        log_message(cluster.verify_grid(), laptop.read_log_tail(600))
    exit_with_result(violations + cluster.list_exited_nodes())
