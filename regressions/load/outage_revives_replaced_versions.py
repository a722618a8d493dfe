"""An outage of a version's 10 holders must not undo an offline laptop's delete of it, or make its edit a conflict."""
import os, sys, time
from harness import Cluster, exit_with_result, list_files, log_message, start_nodes, wait_until

IS_CONTROL: bool = "control" in sys.argv[1:]

with Cluster("outage-revives-versions", 16200, server_count=21, repair_after="5s") as cluster:
    desktop, laptop = cluster.devices
    assert start_nodes(cluster.servers + [laptop])
    for path in ("edited.dwg", "deleted.dwg"):
        desktop.write_file(path, b"first " + path.encode())
    assert start_nodes([desktop]) and desktop.wait_for_state("acknowledged", 120) and laptop.wait_for_state("synced", 120)
    laptop.call_api("pause", "POST")
    stopped_servers = [cluster.servers[number] for number in desktop.list_holders("edited.dwg")[:7 if IS_CONTROL else 10]]
    for server in stopped_servers:
        server.stop_daemon()
    laptop.write_file("edited.dwg", b"second")
    os.remove(f"{laptop.root}/deleted.dwg")
    wait_until(lambda: "uploading it again" in desktop.read_log_tail(), 40)
    time.sleep(3)
    assert start_nodes(stopped_servers)
    laptop.call_api("resume", "POST")
    assert laptop.wait_for_state("acknowledged", 120) and all(device.wait_for_state("synced", 120) for device in cluster.devices)
    violations: list[str] = []
    for device in cluster.devices:
        tree = {path: device.read_file(path) for path in list_files(device.root)}
        log_message(device.name, device.get_status())
        if tree != {"edited.dwg": b"second"}:
            violations.append(f"{device.name} has {tree}; expected only the edit")
    exit_with_result(violations + cluster.list_exited_nodes())
