"""With a site written off, waits and joins complete, also after a laptop that excludes a directory has left that site."""
import signal, sys, time
from harness import Cluster, exit_with_result, log_message, run_command, start_nodes, wait_until

IS_CONTROL: bool = "control" in sys.argv[1:]
PATH: str = "Models/plan.dwg"

with Cluster("checkpoint-unreachable-content", 16200, server_count=21, device_count=4, repair_after="5s") as cluster:
    laptop, main_desktop, site_desktop, new_device = cluster.devices
    site_servers, main_servers = cluster.servers[:10], cluster.servers[10:]
    run_command("admin", "set-site", "site", *range(10), "--offline", "--home", f"{cluster.directory}/admin").check_returncode()
    assert start_nodes(cluster.servers + [laptop, main_desktop, site_desktop])
    run_command("admin", "publish", "--home", f"{cluster.directory}/admin").check_returncode()
    main_desktop.write_file(PATH, b"version 1")
    assert main_desktop.wait_for_state("acknowledged", 120)
    assert laptop.wait_for_state("synced", 120) and site_desktop.wait_for_state("synced", 120)
    if not IS_CONTROL:
        run_command("folder", "selection", "add", "a", "--exclude", "Models", "--home", laptop.home).check_returncode()
        assert laptop.wait_for_state("synced", 120)

    # Each side of the partition runs while the other is stopped. The laptop changes no file.
    for node in main_servers + [main_desktop]:
        node.stop_daemon()
    for path in (PATH, "marker.txt"):
        site_desktop.write_file(path, b"version 2")
        assert site_desktop.wait_for_state("acknowledged", 120)
    assert wait_until(lambda: laptop.read_file("marker.txt") is not None, 60) is not None
    time.sleep(2)
    laptop.stop_daemon(signal.SIGTERM)
    for node in site_servers + [site_desktop]:
        node.stop_daemon()
    assert start_nodes(main_servers + [main_desktop]) and main_desktop.wait_for_reachable_versions(120)
    assert start_nodes([laptop])
    wait_until(lambda: b"wrote a checkpoint" in laptop.read_log_tail(9000).encode(), 60)
    time.sleep(15)

    assert start_nodes([new_device])
    violations: list[str] = []
    for device in (main_desktop, new_device):
        is_synced: bool = device.wait_for_reachable_versions(65)
        log_message(device.name, is_synced, device.last_wait_error, device.get_status())
        if not is_synced:
            violations.append(f"wait --until synced on {device.name} did not succeed within 65 s")
        if device.read_file(PATH) is None:
            violations.append(f"{device.name} has no version of {PATH}; expected version 1 or 2")
    exit_with_result(violations + cluster.list_exited_nodes())
