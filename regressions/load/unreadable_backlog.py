"""A reader reaches all 10 holders of a version, while the holders of many other files are down.

Usage: unreadable_backlog.py [IMPORT_FILE_COUNT] [RETENTION]; 50000 is the control. Exit code 0: kept, 1: broken.
The import is on servers 0-9 and the target files are on servers 20-29. Servers 0-7 then stop, so 22 of 30 are up.
With a short RETENTION such as 20s, the readers start from a checkpoint.
"""
from harness import *

file_count, violations = int(sys.argv[1]) if len(sys.argv) > 1 else 65000, []
retention = sys.argv[2] if len(sys.argv) > 2 else "20s"
with Cluster("unreadable-backlog", 13300, server_count=30, device_count=3, retention=retention) as cluster:
    writer, stale_reader, new_reader = cluster.devices
    assert start_nodes(cluster.servers + [writer, stale_reader])
    assert writer.wait_for_state("synced", 120) and stale_reader.wait_for_state("synced", 120)
    stale_reader.stop_daemon()

    def write_to_servers(holders, paths):
        other_servers = [server for server in cluster.servers if server not in holders]
        for server in other_servers:
            server.stop_daemon()
        for directory in {os.path.dirname(path) for path in paths}:
            os.makedirs(f"{writer.root}/{directory}", exist_ok=True)
        for path in paths:
            with open(f"{writer.root}/{path}", "w") as stream:
                stream.write(path)
        assert writer.wait_for_state("acknowledged", 400) and start_nodes(other_servers)
        assert wait_until(lambda: writer.get_status().get("reachable") == 30, 120) is not None

    target_paths = [f"z-drawings/{index}.txt" for index in range(200)]
    write_to_servers(cluster.servers[:10], [f"import/{index // 500}/{index}.txt" for index in range(file_count)])
    write_to_servers(cluster.servers[20:], target_paths)
    if retention != "30d":
        assert wait_until(lambda: cluster.servers[-1].get_metrics().get("flette_server_commits") == 0, 300, 2) is not None
    log_message("target holders", writer.list_holders(target_paths[0]), cluster.verify_grid())
    for server in cluster.servers[:8]:
        server.stop_daemon()
    readers = [stale_reader, new_reader]
    assert start_nodes(readers)
    count_targets = lambda reader: sum(reader.read_file(path) == path.encode() for path in target_paths)
    for _ in range(4):
        is_complete = wait_until(lambda: all(count_targets(reader) == 200 for reader in readers), 30, 1) is not None
        log_message([(reader.name, count_targets(reader), {**reader.get_status(), "blocked": None}, reader.get_resource_usage(),
                      reader.get_metrics().get("process_cpu_seconds_total")) for reader in readers])
        if is_complete:
            break
    violations += [f"{reader.name} has {count_targets(reader)} of 200 readable files after 120 s" for reader in readers if count_targets(reader) < 200]
    start_nodes(cluster.servers[:1])
    log_message("with 3 holders of the import up, complete after", wait_until(lambda: all(count_targets(reader) == 200 for reader in readers), 200, 1))
    exit_with_result(violations + cluster.list_exited_nodes())
