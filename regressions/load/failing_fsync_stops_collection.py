"""One server of 12 whose fsync fails with EIO must not stop collection on the others; needs strace."""
from harness import *

is_control, violations = "control" in sys.argv[1:], []
with Cluster("failing-fsync-stops-collection", 16400, server_count=12, device_count=1, retention="5s", repair_after="10s") as cluster:
    (writer,), admin_home, failing_server = cluster.devices, f"{cluster.directory}/admin", cluster.servers[0]
    read_servers = lambda: json.loads(run_command("grid", "status", "--json", "--home", admin_home).stdout)["servers"]
    assert start_nodes(cluster.nodes) and writer.wait_for_state("synced", 120)
    assert wait_until(lambda: all(server["state"].lower() == "ready" for server in read_servers()), 60, 2) is not None
    writer.write_file("temporary.bin", os.urandom(3 << 20))
    assert writer.wait_for_state("acknowledged", 120)
    # The control stops the server instead.
    tracer = failing_server.stop_daemon() if is_control else subprocess.Popen(
        ["strace", "-f", "-o", os.devnull, "-p", str(failing_server.process.pid), "-e", "trace=fsync,fdatasync",
         "-e", "inject=fsync,fdatasync:error=EIO"], stderr=subprocess.PIPE, text=True)
    try:
        assert is_control or "attached" in tracer.stderr.readline()
        os.remove(f"{writer.root}/temporary.bin")
        assert writer.wait_for_state("acknowledged", 120)
        sum_share_bytes = lambda: sum(server["share_bytes"] for server in read_servers()[1:])
        elapsed = wait_until(lambda: sum_share_bytes() < 1 << 20, 120, 3)
        log_message("freed after", elapsed, "s; states:", [server["state"] for server in read_servers()],
                    "health:", failing_server.call_api("health"), failing_server.read_log_tail(400))
        if elapsed is None:
            violations.append(f"{sum_share_bytes()} share bytes remain 120 s after the delete, with a retention of 5s and repair_after 10s")
    finally:
        if tracer:
            tracer.kill()
            tracer.wait()
    exit_with_result(violations)
