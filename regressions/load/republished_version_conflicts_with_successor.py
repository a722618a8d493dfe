"""A laptop that leaves a cut-off site must not revive versions that the site has since edited or deleted."""
import os, signal, sys, time
from harness import Cluster, exit_with_result, list_files, log_message, start_nodes, wait_until

IS_CONTROL: bool = "control" in sys.argv[1:]
PATHS: list[str] = ["edited.dwg", "deleted.dwg", "unchanged.dwg"]

with Cluster("republished-version-conflicts", 16200, server_count=21, device_count=3, repair_after="5s") as cluster:
    laptop, main_desktop, site_desktop = cluster.devices
    site_servers, main_servers = cluster.servers[:10], cluster.servers[10:]
    assert start_nodes(cluster.nodes) and all(device.wait_for_state("synced", 120) for device in cluster.devices)

    # Each side of the partition runs while the other is stopped. The laptop changes no file.
    for node in main_servers + [main_desktop]:
        node.stop_daemon()
    for path in PATHS:
        site_desktop.write_file(path, b"first " + path.encode())
    assert site_desktop.wait_for_state("acknowledged", 120)
    assert wait_until(lambda: all(laptop.read_file(path) for path in PATHS), 60) is not None
    laptop.stop_daemon(signal.SIGTERM)
    site_desktop.write_file("edited.dwg", b"second")
    os.remove(f"{site_desktop.root}/deleted.dwg")
    assert site_desktop.wait_for_state("acknowledged", 120)
    for node in site_servers + [site_desktop]:
        node.stop_daemon()
    assert start_nodes(main_servers + [main_desktop]) and main_desktop.wait_for_reachable_versions(120)
    if not IS_CONTROL:
        assert start_nodes([laptop])
        wait_until(lambda: main_desktop.read_file("unchanged.dwg") is not None, 60)

    assert start_nodes(site_servers + [site_desktop] + ([laptop] if IS_CONTROL else []))
    time.sleep(10)
    assert all(device.wait_for_state("synced", 120) for device in cluster.devices)
    expected_tree = {"edited.dwg": b"second", "unchanged.dwg": b"first unchanged.dwg"}
    violations: list[str] = []
    for device in cluster.devices:
        tree = {path: device.read_file(path) for path in list_files(device.root)}
        log_message(device.name, device.get_status())
        if tree != expected_tree:
            violations.append(f"{device.name} has {tree}; expected {expected_tree}")
    exit_with_result(violations + cluster.list_exited_nodes())
