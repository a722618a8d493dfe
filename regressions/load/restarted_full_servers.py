"""After a restart of 10 full servers of 20, sync waits, joins and collection must continue."""
from harness import *

is_control = "control" in sys.argv[1:]
if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv, "--in-namespace"])

violations, mount_points = [], []
with Cluster("restarted-full-servers", 16300, server_count=20, device_count=2, retention="5s", repair_after="10s") as cluster:
    writer, reader = cluster.devices
    full_servers = cluster.servers[:10]
    read_servers = lambda: json.loads(run_command("grid", "status", "--json", "--home", f"{cluster.directory}/admin").stdout)["servers"]
    list_states = lambda: [server["state"].lower() for server in read_servers()]
    try:
        for server in full_servers:
            os.makedirs(f"{server.home}/data", exist_ok=True)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=260m", "tmpfs", f"{server.home}/data"], check=True)
            mount_points.append(f"{server.home}/data")
        assert start_nodes(cluster.nodes) and writer.wait_for_state("synced", 120) and reader.wait_for_state("synced", 120)
        # 215 MiB stay free: too few for saves and commits, and enough for deletes and checkpoints (128 MiB).
        for mount_point in mount_points:
            with open(f"{mount_point}/other-data", "wb") as stream:
                os.posix_fallocate(stream.fileno(), 0, 45 << 20)
        assert list_states()[:10] == ["full"] * 10
        writer.write_file("temporary.bin", os.urandom(3 << 20))
        assert writer.wait_for_state("acknowledged", 120) and reader.wait_for_state("synced", 60)

        # The trigger: the full servers are down during one save. The control leaves them running.
        for server in [] if is_control else full_servers:
            server.stop_daemon(signal.SIGTERM)
        os.remove(f"{writer.root}/temporary.bin")
        writer.write_file("plan.dwg", b"plan")
        assert writer.wait_for_state("acknowledged", 120)
        assert is_control or start_nodes(full_servers)

        deadline = get_time() + 150
        is_synced = reader.wait_for_state("synced", 90)
        log_message("reader synced:", is_synced, reader.get_status(), "states:", list_states())
        if not is_synced:
            violations.append("wait --until synced timed out after 90 s with all 20 servers reachable")
        sum_share_bytes = lambda: sum(server["share_bytes"] for server in read_servers())
        if wait_until(lambda: sum_share_bytes() < 1 << 20, deadline - get_time(), 3) is None:
            violations.append(f"{sum_share_bytes()} share bytes remain 150 s after the delete, with a retention of 5s")
    finally:
        for node in cluster.nodes:
            node.stop_daemon()
        for mount_point in mount_points:
            subprocess.run(["umount", mount_point])
    exit_with_result(violations)
