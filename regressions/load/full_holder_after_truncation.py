"""Any 3 of a version's 10 servers serve it after the log is truncated, also if one of the 3 is full."""
from harness import *

is_control = "control" in sys.argv[1:]
if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv, "--in-namespace"])

violations = []
with Cluster("full-holder-after-truncation", 16300, server_count=11, device_count=2, retention="5s") as cluster:
    (writer, reader), admin_home = cluster.devices, f"{cluster.directory}/admin"
    full_server, spare_server = cluster.servers[0], cluster.servers[10]
    mount_point = f"{full_server.home}/data"
    os.makedirs(mount_point, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=270m", "tmpfs", mount_point], check=True)
    try:
        assert start_nodes(cluster.nodes) and writer.wait_for_state("synced", 120) and reader.wait_for_state("synced", 120)
        reader.stop_daemon(signal.SIGTERM)
        spare_server.stop_daemon(signal.SIGTERM)
        content = os.urandom(20_000)
        writer.write_file("plan.dwg", content)
        assert writer.wait_for_state("acknowledged", 120) and start_nodes([spare_server])
        # The trigger: 120 MiB stay free, which is too little for a checkpoint.
        with open(f"{mount_point}/other-data", "wb") as stream:
            os.posix_fallocate(stream.fileno(), 0, 1 if is_control else 150 << 20)
        writer.write_file("later.txt", b"later")
        assert writer.wait_for_state("acknowledged", 120)
        count_commits = lambda: sum(server.get_metrics().get("flette_server_commits", 1) for server in cluster.servers[1:])
        log_message("truncated after", wait_until(lambda: count_commits() == 0, 150, 2), "s")
        time.sleep(10)
        holders = writer.list_holders("plan.dwg")
        log_message("holders:", holders, cluster.verify_grid(), run_command("grid", "status", "--home", admin_home).stdout)
        survivors = sorted(holders)[:3]
        for node in [writer] + [server for server in cluster.servers if server.index not in survivors]:
            node.stop_daemon()
        assert start_nodes([reader])
        if wait_until(lambda: reader.read_file("plan.dwg") == content, 90, 1) is None:
            violations.append(f"the reader lacks plan.dwg after 90 s with its holders {survivors} up: {reader.get_status()}")
    finally:
        for node in cluster.nodes:
            node.stop_daemon()
        subprocess.run(["umount", mount_point])
    exit_with_result(violations)
