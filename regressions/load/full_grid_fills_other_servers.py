"""Saves that wait for a tenth server with room store at most 6.7 times their size on the others; needs unshare."""
from harness import *

is_control, violations = "control" in sys.argv[1:], []
if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv, "--in-namespace"])

with Cluster("full-grid-fills-other-servers", 17600, server_count=10, device_count=1) as cluster:
    writer, full_server = cluster.devices[0], cluster.servers[0]
    mount_point = f"{full_server.home}/data"
    os.makedirs(mount_point, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "tmpfs", mount_point], check=True)
    try:
        assert start_nodes(cluster.nodes) and writer.wait_for_state("synced", 120)
        # The trigger: one of the 10 servers is full. The control stops it instead.
        if is_control:
            full_server.stop_daemon(signal.SIGTERM)
        else:
            with open(f"{mount_point}/other-data", "wb") as stream:
                os.posix_fallocate(stream.fileno(), 0, 60 << 20)
        time.sleep(2)
        saved_bytes = 20 * 500_000
        for index in range(20):
            writer.write_file(f"Photos/{index}.jpg", os.urandom(500_000))
        measure_volumes = lambda: sum(measure_bytes(f"{server.home}/data/volumes") for server in cluster.servers)
        for _ in range(2):
            time.sleep(15)
            log_message(f"the volumes have {measure_volumes() / saved_bytes:.1f} times the {saved_bytes} saved bytes")
        start_nodes([full_server]) if is_control else os.unlink(f"{mount_point}/other-data")
        assert writer.wait_for_state("acknowledged", 120)
        time.sleep(10)
        if measure_volumes() > 6.7 * saved_bytes + (10 << 20):
            violations.append(f"the volumes have {measure_volumes()} bytes for {saved_bytes} saved bytes; expected at most 6.7 times as many")
    finally:
        for node in cluster.nodes:
            node.stop_daemon()
        subprocess.run(["umount", mount_point])
    exit_with_result(violations)
