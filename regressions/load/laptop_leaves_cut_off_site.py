"""With a site written off, waits and joins complete, also after a laptop has saved there and moved to the majority."""
from harness import *

is_control, violations = "control" in sys.argv[1:], []
with Cluster("laptop-leaves-cut-off-site", 16200, server_count=22, device_count=3, repair_after="10s") as cluster:
    laptop, desktop, new_device = cluster.devices
    site_servers, main_servers = cluster.servers[:10], cluster.servers[10:]
    run_command("admin", "set-site", "site", *range(10), "--offline", "--home", f"{cluster.directory}/admin").check_returncode()
    assert start_nodes(cluster.servers + [laptop, desktop])
    run_command("admin", "publish", "--home", f"{cluster.directory}/admin").check_returncode()
    laptop.write_file("plan.dwg", b"version 1")
    assert laptop.wait_for_state("acknowledged", 120) and desktop.wait_for_state("synced", 120)
    time.sleep(3)
    # The laptop reaches only the site's 10 servers, and afterwards only the others.
    for node in main_servers + [desktop]:
        node.stop_daemon()
    if not is_control:
        laptop.write_file("plan.dwg", b"version 2")
        laptop.write_file("survey.txt", b"survey")
        assert laptop.wait_for_state("acknowledged", 120)
    for node in site_servers:
        node.stop_daemon()
    assert start_nodes(main_servers + [desktop])
    log_message("desktop synced after the write-off:", desktop.wait_for_reachable_versions(90))
    time.sleep(45)
    assert start_nodes([new_device])
    desktop.write_file("later.txt", b"later")
    for device in (desktop, new_device, laptop):
        is_synced = device.wait_for_reachable_versions(70)
        log_message(device.name, "synced:", is_synced, device.get_status(), {path: device.read_file(path) for path in list_files(device.root)})
        if not is_synced:
            violations.append(f"wait --until synced on {device.name} timed out after 70 s with the site written off")
    log_message(laptop.read_log_tail())
    exit_with_result(violations + cluster.list_exited_nodes())
