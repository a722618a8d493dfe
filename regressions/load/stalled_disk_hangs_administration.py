"""One server of 12 whose fsync stalls must not hang administrative commands; needs strace."""
from harness import *

is_control, violations = "control" in sys.argv[1:], []


def stall_fsync(server):
    """Delays each fsync of server until the returned process is terminated."""
    tracer = subprocess.Popen(["strace", "-f", "-o", os.devnull, "-p", str(server.process.pid), "-e", "trace=fsync,fdatasync",
                               "-e", "inject=fsync,fdatasync:delay_enter=900s"], stderr=subprocess.PIPE, text=True)
    assert "attached" in tracer.stderr.readline()
    return tracer


with Cluster("stalled-disk-hangs-administration", 16100, server_count=12, device_count=2) as cluster:
    assert start_nodes(cluster.servers)
    # The control stops the whole process instead, so that it answers no ping.
    tracer = cluster.servers[0].send_signal(signal.SIGSTOP) if is_control else stall_fsync(cluster.servers[0])
    try:
        for arguments in (["create-folder", "b"], ["revoke", "d001"], ["remove-server", "0", "--force"]):
            try:
                result = run_command("admin", *arguments, "--home", f"{cluster.directory}/admin", timeout=30)
                log_message(arguments, result.returncode, result.stdout, result.stderr)
                result.check_returncode()
            except subprocess.TimeoutExpired:
                violations.append(f"admin {' '.join(arguments)} did not end within 30 s with 11 healthy servers")
    finally:
        if tracer:
            tracer.kill()
            tracer.wait()
    exit_with_result(violations)
