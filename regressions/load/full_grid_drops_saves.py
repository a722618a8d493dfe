"""Each save made while fewer than 10 servers have room reaches the history later; needs unshare."""
from harness import *

is_control, violations = "control" in sys.argv[1:], []
if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv, "--in-namespace"])

with Cluster("full-grid-drops-saves", 17300, server_count=10, device_count=1) as cluster:
    writer, full_server = cluster.devices[0], cluster.servers[0]
    mount_point = f"{full_server.home}/data"
    os.makedirs(mount_point, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "tmpfs", mount_point], check=True)
    try:
        assert start_nodes(cluster.nodes) and writer.wait_for_state("synced", 120)
        writer.write_file("plan.dwg", b"x")
        assert writer.wait_for_state("acknowledged", 60)
        # The trigger: one of the 10 servers is full. The control stops it instead.
        if is_control:
            full_server.stop_daemon(signal.SIGTERM)
        else:
            with open(f"{mount_point}/other-data", "wb") as stream:
                os.posix_fallocate(stream.fileno(), 0, 60 << 20)
        time.sleep(2)
        # The size identifies a save.
        for size in (100, 200, 300):
            writer.write_file("plan.dwg", os.urandom(size))
            assert not writer.wait_for_state("acknowledged", 8)
        log_message(writer.get_status())
        start_nodes([full_server]) if is_control else os.unlink(f"{mount_point}/other-data")
        assert writer.wait_for_state("acknowledged", 120)
        history = writer.call_api("history", folder="a", path="plan.dwg", limit=10)
        assert "versions" in history, history
        sizes = sorted(version["size"] for version in history["versions"])
        if sizes != [1, 100, 200, 300]:
            violations.append(f"the history of plan.dwg has the sizes {sizes}; expected [1, 100, 200, 300]")
    finally:
        for node in cluster.nodes:
            node.stop_daemon()
        subprocess.run(["umount", mount_point])
    exit_with_result(violations)
