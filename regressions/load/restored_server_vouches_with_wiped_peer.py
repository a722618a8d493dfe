"""A restored server must not vouch for its log because wiped peers have caught up from it.

Usage: restored_server_vouches_with_wiped_peer.py [--control]

Promises: a restored server catches up with its peers before it vouches for anything (docs/recovery.md). `wait --until synced` succeeds only with
everything that was acknowledged before (docs/commands.md). A backup run exits with 1 if the grid does not serve something (docs/backup.md).
Steps: the home of server 0 is copied, a backup runs, and a device saves new.dwg. All 10 servers stop, as in a power failure. Server 0 is restored from its copy,
and servers 1 and 2 get an empty `data/`. These three start first. A device then waits until it is synced, and the backup runs again.
Expected: both fail, since no reachable server has new.dwg, and none has read the log of one that has it.
Got: the three log that they have caught up, from each other. The wait succeeds and the backup run exits with 0, both without new.dwg.
Control: server 0 keeps its present home.
"""
import os, shutil, signal, sys, time
from harness import Cluster, exit_with_result, log_message, run_command, start_nodes

IS_CONTROL: bool = "--control" in sys.argv[1:]

with Cluster("restored-server-vouches-with-wiped-peer", 26700, server_count=10, device_count=3) as cluster:
    writer, reader, backup_device = cluster.devices
    restored_server, *wiped_servers = cluster.servers[:3]
    backup_directory, home_copy = f"{cluster.directory}/backup", f"{cluster.directory}/home-copy"
    assert start_nodes(cluster.servers + [writer, reader])
    writer.write_file("old.dwg", b"old drawing")
    assert writer.wait_for_state("acknowledged", 120) and reader.wait_for_state("synced", 120)
    reader.stop_daemon(signal.SIGTERM)
    restored_server.stop_daemon(signal.SIGTERM)
    shutil.copytree(restored_server.home, home_copy)
    assert start_nodes([restored_server])
    run_command("backup", "run", backup_directory, "--home", backup_device.home).check_returncode()
    writer.write_file("new.dwg", b"new drawing")
    assert writer.wait_for_state("acknowledged", 120)

    for node in cluster.nodes:
        node.stop_daemon()
    if not IS_CONTROL:
        shutil.rmtree(restored_server.home)
        os.rename(home_copy, restored_server.home)
    for server in wiped_servers:
        shutil.rmtree(f"{server.home}/data")
        os.mkdir(f"{server.home}/data")
    assert start_nodes([restored_server, reader, *wiped_servers])
    time.sleep(10)

    violations: list[str] = []
    if reader.wait_for_state("synced", 25) and reader.read_file("new.dwg") is None:
        violations.append(f"the sync wait succeeded without new.dwg: {reader.get_status()}")
    result = run_command("backup", "run", backup_directory, "--home", backup_device.home)
    log_message("backup run: exit code", result.returncode, (result.stdout + result.stderr).splitlines())
    if result.returncode == 0:
        violations.append("the backup run exited with 0, although the reachable servers cannot serve new.dwg")
    log_message(restored_server.read_log_tail(200))
    exit_with_result(violations)
