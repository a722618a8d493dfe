"""A server starts on a disk with no free byte, also if another program refills the disk before each restart."""
from harness import *

is_control = "control" in sys.argv[1:]
if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv, "--in-namespace"])

violations = []
with Cluster("restart-with-full-home", 16100, server_count=10, device_count=1) as cluster:
    server = cluster.servers[0]
    os.rename(server.home, f"{server.home}-original")
    os.mkdir(server.home)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=270m", "tmpfs", server.home], check=True)
    try:
        subprocess.run(["cp", "-a", f"{server.home}-original/.", server.home], check=True)
        assert start_nodes([server])
        for restart_index in range(9):
            server.stop_daemon(signal.SIGTERM)
            # The trigger: another program takes all free space. The control leaves 10 MiB.
            statistics = os.statvfs(server.home)
            byte_count = statistics.f_bavail * statistics.f_frsize - (10 << 20 if is_control else 0)
            with open(f"{server.home}/other-data-{restart_index}", "wb") as stream:
                byte_count > 0 and os.posix_fallocate(stream.fileno(), 0, byte_count)
            is_ready = start_nodes([server])
            log_message("ready:", is_ready, server.read_log_tail(400), os.path.getsize(f"{server.home}/data/reserve"))
            if not is_ready:
                violations.append(f"the server did not start at restart {restart_index + 1}")
                break
    finally:
        server.stop_daemon()
        subprocess.run(["umount", server.home])
    exit_with_result(violations)
