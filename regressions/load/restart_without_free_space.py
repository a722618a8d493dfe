"""A server whose disk has no free byte serves reads after a restart."""
from harness import *

is_control = "control" in sys.argv[1:]
if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv, "--in-namespace"])

violations = []
with Cluster("restart-without-free-space", 16100, server_count=10, device_count=2) as cluster:
    (writer, reader), full_server = cluster.devices, cluster.servers[0]
    mount_point = f"{full_server.home}/data"
    os.makedirs(mount_point, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=270m", "tmpfs", mount_point], check=True)
    try:
        assert start_nodes(cluster.nodes) and writer.wait_for_state("synced", 120) and reader.wait_for_state("synced", 120)
        reader.stop_daemon(signal.SIGTERM)
        writer.write_file("plan.dwg", b"plan")
        assert writer.wait_for_state("acknowledged", 120)
        for node in [writer, full_server] + cluster.servers[3:]:
            node.stop_daemon(signal.SIGTERM)
        # The trigger: another program takes all free space. The control leaves 10 MiB.
        statistics = os.statvfs(mount_point)
        with open(f"{mount_point}/other-data", "wb") as stream:
            os.posix_fallocate(stream.fileno(), 0, statistics.f_bavail * statistics.f_frsize - (10 << 20 if is_control else 0))
        log_message("started:", start_nodes([full_server]), full_server.read_log_tail(300))
        assert start_nodes([reader])
        if wait_until(lambda: reader.read_file("plan.dwg") == b"plan", 70, 1) is None:
            violations.append(f"the reader lacks plan.dwg after 70 s; exited nodes: {cluster.list_exited_nodes()}")
    finally:
        for node in cluster.nodes:
            node.stop_daemon()
        subprocess.run(["umount", mount_point])
    exit_with_result(violations)
