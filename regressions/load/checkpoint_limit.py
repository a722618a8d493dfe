"""Checkpoints must still be written while one server is down and not yet missing."""
from harness import *

is_control, violations = "control" in sys.argv[1:], []
with Cluster("checkpoint-limit", 16000, server_count=11, device_count=1, retention="1s") as cluster:
    (writer,) = cluster.devices
    count_checkpoints = lambda: read_file(writer.log_path).count(b"wrote a checkpoint")
    assert start_nodes(cluster.nodes) and writer.wait_for_state("synced", 120)
    if not is_control:
        cluster.servers[0].stop_daemon()
    while count_checkpoints() < 70 and not violations:
        initial_count = count_checkpoints()
        writer.write_file("plan.dwg", os.urandom(100))
        assert writer.wait_for_state("acknowledged", 60)
        if wait_until(lambda: count_checkpoints() > initial_count, 20, 0.05) is None:
            violations.append(f"no checkpoint follows number {initial_count} within 20 s: {writer.read_log_tail(300)}")
    if violations:
        assert start_nodes(cluster.servers[:1])
        log_message("after the server's return, a checkpoint follows in", wait_until(lambda: count_checkpoints() > initial_count, 40), "s")
    exit_with_result(violations + cluster.list_exited_nodes())
