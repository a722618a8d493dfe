"""A writer must publish a lost prepared segment again, also if a queued delete waits for a file in that segment."""
import os, shutil, sys, time
from harness import Cluster, exit_with_result, list_files, log_message, measure_bytes, start_nodes, wait_until

IS_CONTROL: bool = "control" in sys.argv[1:]


def list_volume_bytes(cluster: Cluster) -> list[int]:
    return [measure_bytes(f"{server.home}/data/volumes") for server in cluster.servers]


with Cluster("lost-segment-blocks-queue", 16800, server_count=10, use_proxy=True) as cluster:
    laptop, desktop = cluster.devices
    laptop.write_file("plan.dwg", b"version 1")
    assert start_nodes(cluster.nodes) and laptop.wait_for_state("acknowledged", 120) and desktop.wait_for_state("synced", 120)
    laptop.call_api("pause", "POST")
    os.rename(f"{laptop.root}/plan.dwg", f"{laptop.root}/plan.bak")
    time.sleep(5)
    laptop.write_file("plan.dwg", b"version 2")
    time.sleep(4)

    # The link fails after 10 servers have prepared the segment of plan.bak, and before one receives its commit.
    initial_bytes: list[int] = list_volume_bytes(cluster)
    cluster.set_link_mode("laptop", [laptop.name], cluster.servers, "delay:1.0")
    laptop.call_api("resume", "POST")
    has_prepared = lambda: all(now > before + 100 for now, before in zip(list_volume_bytes(cluster), initial_bytes))
    assert wait_until(has_prepared, 90, 0.02) is not None
    cluster.set_link_mode("laptop", [laptop.name], cluster.servers, "drop_upload")
    time.sleep(5)
    cluster.set_link_mode("laptop", [laptop.name], cluster.servers, "reset")

    # Disks are replaced 4 at a time, with a complete repair in between. The control replaces 7 in all.
    for servers in (cluster.servers[:4], cluster.servers[4:7 if IS_CONTROL else 8]):
        for server in servers:
            server.stop_daemon()
            shutil.rmtree(f"{server.home}/data")
        assert start_nodes(servers) and wait_until(lambda: cluster.verify_grid()[0], 90, 2) is not None

    cluster.clear_link_mode("laptop")
    is_acknowledged: bool = laptop.wait_for_state("acknowledged", 75)
    desktop.wait_for_state("synced", 20)
    tree = {path: desktop.read_file(path) for path in list_files(desktop.root)}
    log_message(laptop.get_status(), laptop.call_api("folder/activity", folder="a")["queued"], tree, laptop.read_log_tail(500))
    violations: list[str] = [] if is_acknowledged else ["wait --until acknowledged timed out after 75 s with all servers up"]
    if tree != {"plan.bak": b"version 1", "plan.dwg": b"version 2"}:
        violations.append(f"{desktop.name} has {tree}; expected version 1 in plan.bak and version 2 in plan.dwg")
    exit_with_result(violations + cluster.list_exited_nodes())
