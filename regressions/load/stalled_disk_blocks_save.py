"""One server of 12 whose fsync stalls must not block the save of a large file; needs strace."""
from harness import *

is_control, violations = "control" in sys.argv[1:], []


def stall_fsync(server):
    """Delays each fsync of server until the returned process is terminated."""
    tracer = subprocess.Popen(["strace", "-f", "-o", os.devnull, "-p", str(server.process.pid), "-e", "trace=fsync,fdatasync",
                               "-e", "inject=fsync,fdatasync:delay_enter=900s"], stderr=subprocess.PIPE, text=True)
    assert "attached" in tracer.stderr.readline()
    return tracer


with Cluster("stalled-disk-blocks-save", 16100, server_count=12, device_count=2) as cluster:
    writer, reader = cluster.devices
    assert start_nodes(cluster.nodes) and writer.wait_for_state("synced", 120)
    model = bytearray(os.urandom(2 << 20))
    writer.write_file("model.pln", model)
    assert writer.wait_for_state("acknowledged", 120) and reader.wait_for_state("synced", 120)
    stalled_server = cluster.servers[writer.list_holders("model.pln")[0]]
    # The control stops the whole process instead, so that it answers no ping.
    tracer = stalled_server.send_signal(signal.SIGSTOP) if is_control else stall_fsync(stalled_server)
    try:
        model[:1000] = os.urandom(1000)
        writer.write_file("model.pln", model)
        elapsed = wait_until(lambda: reader.read_file("model.pln") == model, 150, 1)
        log_message("model.pln arrived after", elapsed, "s;", writer.get_status())
        if elapsed is None or elapsed > 60:
            violations.append(f"model.pln is not acknowledged after 60 s with 11 healthy servers: elapsed={elapsed}")
            writer.write_file("notes.txt", b"notes")
            log_message("a later small save arrived after", wait_until(lambda: reader.read_file("notes.txt"), 30), "s")
            log_message("writer health:", writer.call_api("health"), "server health:", stalled_server.call_api("health", timeout=10))
    finally:
        if tracer:
            tracer.kill()
            tracer.wait()
    log_message("after the stall, model.pln arrived after", wait_until(lambda: reader.read_file("model.pln") == model, 60), "s")
    exit_with_result(violations + cluster.list_exited_nodes())
