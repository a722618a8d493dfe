"""One server whose data disk is from an earlier grid must not keep a new grid from starting.

Usage: foreign_data_blocks_new_grid.py [--control]

Promises: working copies join a new grid after a loss or a leaked key (docs/recovery.md), and a failing server is unhealthy
(docs/monitoring.md).
Steps: a grid stores a file, and stops. A new grid has new homes, but server 0 keeps its data disk, which docs/administration.md has
mounted at `data/`. A device saves a file in the new grid.
Expected: server 0 refuses to start, or `wait --until synced` succeeds on a second device within 60 s.
Got: the other 11 servers stay `recovering`, so `wait --until synced` never succeeds. Server 0 alone is `ready` and healthy.
Control: the data disk is empty.
"""
import shutil, signal, sys, tempfile
from harness import Cluster, exit_with_result, log_message, run_command, start_nodes

IS_CONTROL: bool = "--control" in sys.argv[1:]

with tempfile.TemporaryDirectory() as disk_directory:
    with Cluster("foreign-data-blocks-new-grid", 16200, server_count=10, device_count=1) as cluster:
        assert start_nodes(cluster.nodes)
        cluster.devices[0].write_file("old.dwg", b"old")
        assert cluster.devices[0].wait_for_state("acknowledged", 120)
        cluster.servers[0].stop_daemon(signal.SIGTERM)
        shutil.move(f"{cluster.servers[0].home}/data", disk_directory)

    with Cluster("foreign-data-blocks-new-grid", 16200, server_count=12) as cluster:
        (writer, reader), reused_server = cluster.devices, cluster.servers[0]
        if not IS_CONTROL:
            shutil.rmtree(f"{reused_server.home}/data")
            shutil.move(f"{disk_directory}/data", reused_server.home)
        if not start_nodes([reused_server]):
            log_message(reused_server.read_log_tail())
            exit_with_result(["server 0 does not start with an empty data disk"] if IS_CONTROL else [])
        assert start_nodes(cluster.nodes[1:])
        writer.write_file("new.dwg", b"new")
        is_synced: bool = writer.wait_for_state("acknowledged", 60) and reader.wait_for_state("synced", 60)
        log_message(writer.get_status(), reader.get_status(), reader.read_file("new.dwg"))
        log_message(run_command("grid", "status", "--home", f"{cluster.directory}/admin").stdout)
        log_message("health of server 0:", run_command("health", "--home", reused_server.home).stdout)
        exit_with_result([] if is_synced else ["a wait in the new grid has not succeeded after 60 s"])
