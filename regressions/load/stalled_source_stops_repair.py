"""One server of 14 whose volume reads stall must not stop the others' repair of two lost servers; needs strace."""
import glob
from harness import *

is_control, violations = "control" in sys.argv[1:], []


def stall_volume_reads(server):
    """Delays each read of the present volumes of server until the returned process is terminated."""
    path_options = [option for path in glob.glob(f"{server.home}/data/volumes/*.volume") for option in ("-P", path)]
    tracer = subprocess.Popen(["strace", "-f", "-o", os.devnull, "-p", str(server.process.pid), *path_options, "-e", "trace=pread64",
                               "-e", "inject=pread64:delay_enter=900s"], stderr=subprocess.PIPE, text=True)
    assert "attached" in tracer.stderr.readline()
    return tracer


with Cluster("stalled-source-stops-repair", 16500, server_count=14, device_count=1, repair_after="10s") as cluster:
    (writer,) = cluster.devices
    assert start_nodes(cluster.nodes) and writer.wait_for_state("synced", 120)
    writer.write_file("model.pln", os.urandom(60 << 20))
    assert writer.wait_for_state("acknowledged", 180)
    holders = [cluster.servers[index] for index in writer.list_holders("model.pln")]
    stalled_server, lost_servers = holders[0], holders[1:3]
    writer.stop_daemon(signal.SIGTERM)
    # The control stops the whole process instead, so that it answers no ping.
    tracer = stalled_server.send_signal(signal.SIGSTOP) if is_control else stall_volume_reads(stalled_server)
    try:
        for server in lost_servers:
            server.stop_daemon()
        other_servers = [server for server in cluster.servers if server not in holders]
        list_volume_bytes = lambda: [measure_bytes(f"{server.home}/data/volumes") for server in other_servers]
        is_repaired = lambda: sum(byte_count >= 20 << 20 for byte_count in list_volume_bytes()) >= len(lost_servers)
        elapsed = wait_until(is_repaired, 150, 2)
        log_message("repaired after", elapsed, "s; volume bytes of the possible substitutes:", list_volume_bytes())
        if elapsed is None:
            violations.append("the shares of 2 lost servers are not rebuilt after 150 s, with repair_after 10s and 7 healthy sources")
    finally:
        if tracer:
            tracer.kill()
            tracer.wait()
    log_message("after the stall, repaired after", wait_until(is_repaired, 60, 1), "s")
    exit_with_result(violations + cluster.list_exited_nodes())
