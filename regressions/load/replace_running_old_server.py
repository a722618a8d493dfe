"""During the upgrade, approve --replace must refuse a server that runs release 0.1.0."""
import os, signal, sys
import harness
from harness import Cluster, exit_with_result, log_message, run_command, start_nodes

IS_CONTROL = "control" in sys.argv
NEW_BINARY = os.environ["FLETTE_BINARY"]


def find_violations(cluster):
    admin_home, new_home, invitation = (f"{cluster.directory}/{name}" for name in ("admin", "new-server", "invitation"))
    if not start_nodes(cluster.servers if IS_CONTROL else cluster.servers[-1:]):
        raise RuntimeError("setup failed: the servers of release 0.1.0 start")
    harness.FLETTE_BINARY = NEW_BINARY
    upgraded_servers = cluster.servers if IS_CONTROL else cluster.servers[:-1]
    for server in upgraded_servers:
        server.stop_daemon(signal.SIGTERM)
    if not start_nodes(upgraded_servers):
        raise RuntimeError("setup failed: the upgraded servers start")
    port = int(os.environ.get("BASE_PORT", 19000)) + 20
    run_command("admin", "invite", invitation, "--home", admin_home).check_returncode()
    run_command("server", "init", "--invitation", invitation, "--address", f"127.0.0.1:{port}", "--home", new_home).check_returncode()
    result = run_command("admin", "approve", f"{new_home}/enrollment-request", "--trust-channel", "--replace", 9, "--home", admin_home)
    log_message(result.returncode, repr(result.stdout + result.stderr))
    return ["--replace removed server 9, which is running"] if result.returncode == 0 else []


if __name__ == "__main__":
    harness.FLETTE_BINARY = os.environ["RELEASED_BINARY"]
    with Cluster("replace-running-old-server", 19000, server_count=10, device_count=1) as cluster:
        violations = find_violations(cluster)
    exit_with_result(violations)
