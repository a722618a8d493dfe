"""Damage to the unreferenced shares of an interrupted upload must not block a drain or leave a server repairing."""
import glob
from harness import *

is_control, violations = "control" in sys.argv[1:], []
with Cluster("damaged-orphan-blocks-drain", 16200, server_count=11, device_count=1, use_proxy=True) as cluster:
    (writer,), admin_home = cluster.devices, f"{cluster.directory}/admin"
    read_servers = lambda: json.loads(run_command("grid", "status", "--json", "--home", admin_home).stdout)["servers"]
    measure_volumes = lambda server: measure_bytes(f"{server.home}/data/volumes")
    assert start_nodes(cluster.nodes) and writer.wait_for_state("synced", 120)
    writer.write_file("plan.dwg", os.urandom(20_000))
    assert writer.wait_for_state("acknowledged", 120)
    partial_holders, initial_bytes = cluster.servers[:2], [measure_volumes(server) for server in cluster.servers[:2]]
    damaged_server = partial_holders[0]
    if not is_control:
        # The writer crashes after it has stored 2 of the 10 shares of a new version.
        cluster.set_link_mode("writer", [writer.name], cluster.servers[2:], "drop_upload")
        writer.write_file("model.pln", os.urandom(2 << 20))
        has_grown = lambda: [server for server, before in zip(partial_holders, initial_bytes) if measure_volumes(server) > before + 20_000]
        assert wait_until(has_grown, 30, 0.05) is not None
        time.sleep(1)
        writer.stop_daemon()
        damaged_server = has_grown()[0]
        cluster.set_link_mode("writer", [writer.name], cluster.servers[2:], "reset")
        time.sleep(2)
        cluster.clear_link_mode("writer")
        assert start_nodes([writer]) and writer.wait_for_state("acknowledged", 120)
    for path in glob.glob(f"{damaged_server.home}/data/volumes/*.volume"):
        os.remove(path)
    read_servers()
    assert wait_until(lambda: cluster.verify_grid()[0], 90, 3) is not None
    run_command("admin", "drain", 10, "--home", admin_home).check_returncode()
    log_bytes = len(read_file(damaged_server.log_path))
    elapsed = wait_until(lambda: read_servers()[10]["state"].lower() == "drained", 150, 3)
    warning_count = read_file(damaged_server.log_path)[log_bytes:].count(b"WARN")
    log_message(f"drained after {elapsed} s; warning_count={warning_count}\n" + run_command("grid", "status", "--home", admin_home).stdout)
    if elapsed is None:
        violations.append(f"server 10 is not drained after 150 s, although grid verify reports {cluster.verify_grid()}")
    exit_with_result(violations + cluster.list_exited_nodes())
