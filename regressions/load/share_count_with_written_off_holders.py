"""The min_share_count of grid status must be a lower bound, also after all 10 holders of a version are written off."""
import json, sys, time
from harness import Cluster, exit_with_result, log_message, run_command, start_nodes

IS_CONTROL: bool = "control" in sys.argv[1:]

with Cluster("share-count-written-off", 16200, server_count=21, device_count=2, repair_after="5s") as cluster:
    (writer, reader), admin_home = cluster.devices, f"{cluster.directory}/admin"
    assert start_nodes(cluster.servers + [writer]) and writer.wait_for_state("synced", 120)
    writer.write_file("plan.dwg", b"version 1")
    assert writer.wait_for_state("acknowledged", 120)
    holders: list[int] = writer.list_holders("plan.dwg")
    writer.stop_daemon()
    for number in holders[:7 if IS_CONTROL else 10]:
        cluster.servers[number].stop_daemon()
    assert start_nodes([reader]) and reader.wait_for_state("synced", 120)
    time.sleep(15)
    status = json.loads(run_command("grid", "status", "--json", "--home", admin_home).stdout)
    is_readable: bool = reader.read_file("plan.dwg") is not None
    log_message("min_share_count:", status["min_share_count"], "is_readable:", is_readable)
    violations: list[str] = []
    if status["min_share_count"] >= 3 and not is_readable:
        violations.append(f"min_share_count is {status['min_share_count']}, but plan.dwg has no reachable share; expected 0")
    exit_with_result(violations + cluster.list_exited_nodes())
