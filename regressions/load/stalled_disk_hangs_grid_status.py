"""grid status must end and show the other servers while the data disk of one server is stalled; needs strace."""
import glob
from harness import *

is_control, violations = "control" in sys.argv[1:], []
with Cluster("stalled-disk-hangs-grid-status", 16000, server_count=11, device_count=1) as cluster:
    (writer,), admin_home = cluster.devices, f"{cluster.directory}/admin"
    assert start_nodes(cluster.nodes)
    writer.write_file("plan.dwg", os.urandom(300000))
    assert writer.wait_for_state("acknowledged", 120)
    server, tracer = cluster.servers[writer.list_holders("plan.dwg")[0]], None
    try:
        if is_control:  # The whole process stops, so that it answers no ping.
            server.send_signal(signal.SIGSTOP)
        else:
            calls = "pread64,pwrite64,fsync,fdatasync,statx,newfstatat,fstat,statfs"
            paths = glob.glob(f"{server.home}/data/volumes/*") + [f"{server.home}/data/volumes"]
            tracer = subprocess.Popen(["strace", "-f", "-o", os.devnull, "-p", str(server.process.pid), *(f"-P{path}" for path in paths),
                                       "-e", f"trace={calls}", "-e", f"inject={calls}:delay_enter=900s"], stderr=subprocess.PIPE, text=True)
            assert "attached" in tracer.stderr.readline()
        try:
            log_message(run_command("grid", "status", "--home", admin_home, timeout=60).stdout)
        except subprocess.TimeoutExpired as error:
            violations.append(f"grid status has not ended after 60 s with 10 healthy servers; output: {error.stdout!r}")
    finally:
        if tracer:
            tracer.kill()
            tracer.wait()
    exit_with_result(violations + cluster.list_exited_nodes())
