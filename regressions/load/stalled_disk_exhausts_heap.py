"""A server whose fsyncs stall must not exit when uploading devices reconnect to it repeatedly; needs strace."""
from harness import *

is_control, violations = "control" in sys.argv[1:], []
with Cluster("stalled-disk-exhausts-heap", 16000, server_count=10, device_count=14, use_proxy=True) as cluster:
    server = cluster.servers[0]
    assert start_nodes(cluster.nodes) and all(device.wait_for_state("synced", 120) for device in cluster.devices)
    tracer = subprocess.Popen(["strace", "-f", "-o", os.devnull, "-p", str(server.process.pid), "-e", "trace=fsync,fdatasync",
                               "-e", "inject=fsync,fdatasync:delay_enter=900s"], stderr=subprocess.PIPE, text=True)
    try:
        assert "attached" in tracer.stderr.readline()
        for device in cluster.devices:
            device.write_file(f"{device.name}.pln", os.urandom(16 << 20))
        # Each reset stands for 14 laptops that reconnect with a queued upload. The control has no reset.
        for round_index in range(10 if is_control else 60):
            time.sleep(4)
            if server.has_exited() or b"OutOfMemoryError" in read_file(server.log_path):
                violations.append(f"server 0 failed after {round_index} resets: {server.read_log_tail(400)}")
                break
            log_message("round", round_index, server.get_resource_usage())
            if not is_control:
                cluster.set_link_mode("devices", [device.name for device in cluster.devices], [server], "reset")
                time.sleep(0.2)
                cluster.clear_link_mode("devices")
    finally:
        tracer.kill()
        tracer.wait()
    exit_with_result(violations + cluster.list_exited_nodes())
