"""Acknowledged files stay readable while the volume reads of 7 of their 10 servers stall; needs strace."""
import glob
from harness import *

is_control, violations, tracers = "control" in sys.argv[1:], [], []


def stall_volume_reads(server):
    """Delays each read of the present volumes of server until the returned process is terminated."""
    path_options = [option for path in glob.glob(f"{server.home}/data/volumes/*.volume") for option in ("-P", path)]
    tracer = subprocess.Popen(["strace", "-f", "-o", os.devnull, "-p", str(server.process.pid), *path_options, "-e", "trace=pread64",
                               "-e", "inject=pread64:delay_enter=900s"], stderr=subprocess.PIPE, text=True)
    assert "attached" in tracer.stderr.readline()
    return tracer


with Cluster("stalled-reads", 16500, server_count=10, device_count=13) as cluster:
    writer, *readers = cluster.devices
    assert start_nodes(cluster.servers + [writer]) and writer.wait_for_state("synced", 120)
    contents = {f"model-{index}.pln": os.urandom(2 << 20) for index in range(10)}
    for path, content in contents.items():
        writer.write_file(path, content)
    assert writer.wait_for_state("acknowledged", 120)
    writer.stop_daemon(signal.SIGTERM)
    count_readable = lambda reader: sum(reader.read_file(path) == content for path, content in contents.items())
    try:
        # The control stops the whole processes instead, so that they answer no ping.
        for server in cluster.servers[:7]:
            server.send_signal(signal.SIGSTOP) if is_control else tracers.append(stall_volume_reads(server))
        # A reader chooses its first 3 servers at random, so up to 12 readers are tried.
        for group in (readers[:4], readers[4:8], readers[8:]):
            assert start_nodes(group)
            is_complete = lambda: all(count_readable(reader) == len(contents) for reader in group)
            log_message("complete after", wait_until(is_complete, 120, 2), "s;", [reader.get_status() for reader in group])
            violations += [f"{reader.name} has {count_readable(reader)} of {len(contents)} files after 120 s with 3 healthy holders"
                           for reader in group if count_readable(reader) < len(contents)]
            if violations:
                break
            for reader in group:
                reader.stop_daemon()
    finally:
        for tracer in tracers:
            tracer.kill()
            tracer.wait()
    log_message("after the stall, complete after", wait_until(is_complete, 60, 1), "s")
    exit_with_result(violations + cluster.list_exited_nodes())
