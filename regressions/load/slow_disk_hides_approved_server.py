"""`admin approve` must reach a new server whose disk needs 1 s for each sync; needs strace."""
from harness import *

SYNC_DELAY_MICROSECONDS = 1_000_000

with Cluster("slow-disk-approval", 16400, server_count=10, device_count=1) as cluster:
    admin_home, server_home = f"{cluster.directory}/admin", f"{cluster.directory}/new-server"
    invitation_path, log_path = f"{cluster.directory}/invitation", f"{cluster.directory}/new-server.log"
    address = f"127.0.0.1:{int(os.environ.get('BASE_PORT', 16400)) + 50}"
    assert start_nodes(cluster.servers)
    run_command("admin", "invite", invitation_path, "--home", admin_home).check_returncode()
    run_command("server", "init", "--home", server_home, "--invitation", invitation_path,
                "--address", address, "--listen", address).check_returncode()
    with open(log_path, "w") as log:
        server = subprocess.Popen([FLETTE_BINARY, "server", "run", "--home", server_home], stdout=log, stderr=log)
    try:
        assert wait_until(lambda: b"waiting for the administrator" in read_file(log_path), 120) is not None
        tracer = subprocess.Popen(
            ["strace", "-f", "-o", os.devnull, "-p", str(server.pid), "-e", "trace=fsync,fdatasync",
             "-e", f"inject=fsync,fdatasync:delay_enter={SYNC_DELAY_MICROSECONDS}"], stderr=subprocess.PIPE, text=True)
        assert "attached" in tracer.stderr.readline()
        result = run_command("admin", "approve", f"{server_home}/enrollment-request", "--trust-channel", "--home", admin_home)
        result.check_returncode()
        assert wait_until(lambda: b"server listening" in read_file(log_path), 120) is not None
    finally:
        server.kill()
        server.wait()
    tracer.communicate()
    exit_with_result([result.stderr] if "server 10 was not reached" in result.stderr else [])
