"""A server and a device start on a full disk, also if the temporary directory is on that disk; needs unshare."""
from harness import *

is_control = "control" in sys.argv[1:]
if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv, "--in-namespace"])

violations = []
with Cluster("restart-with-full-temporary-directory", 16200, server_count=10, device_count=1) as cluster:
    for node in (cluster.servers[0], cluster.devices[0]):
        os.rename(node.home, f"{node.home}-original")
        os.mkdir(node.home)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "tmpfs", node.home], check=True)
        try:
            subprocess.run(["cp", "-a", f"{node.home}-original/.", node.home], check=True)
            # The trigger: one file system holds the home and the temporary directory, as on a machine with one disk.
            if not is_control:
                os.mkdir(f"{node.home}/tmp")
                node.java_options = f"-Djava.io.tmpdir={node.home}/tmp"
            assert start_nodes([node])
            node.stop_daemon(signal.SIGTERM)
            statistics = os.statvfs(node.home)
            with open(f"{node.home}/other-data", "wb") as stream:
                os.posix_fallocate(stream.fileno(), 0, statistics.f_bavail * statistics.f_frsize)
            node.start_daemon()
            if not node.wait_until_ready(30):
                violations.append(f"the {node.kind} did not start on the full disk: {node.read_log_tail(130).strip()}")
                os.unlink(f"{node.home}/other-data")
                # A service manager restarts only a daemon that has exited.
                if not node.wait_until_ready(30) and not node.has_exited():
                    status = run_command("status", "--home", node.home)
                    violations.append(f"the {node.kind} neither started nor exited within 30 s after the space was freed: "
                                      f"{node.read_log_tail(175).strip()}; status: {status.stderr.strip()}")
        finally:
            node.stop_daemon()
            subprocess.run(["umount", node.home])
    exit_with_result(violations)
