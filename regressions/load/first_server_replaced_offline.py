"""A new grid must start although its first server was initialized again before any server ran."""
from harness import *

is_control, violations = "control" in sys.argv[1:], []


def run_admin(home, *arguments):
    result = run_command("admin", *arguments, "--home", home)
    log_message("admin", *arguments[:3], "->", result.returncode, (result.stdout + result.stderr).strip()[:300])
    return result.returncode == 0


def initialize_server(server):
    shutil.rmtree(server.home, ignore_errors=True)
    address = f"127.0.0.1:{base_port + server.index}"
    run_command("server", "init", "--home", server.home, "--invitation", invitation, "--address", address, "--listen", address).check_returncode()
    return f"{server.home}/enrollment-request"


base_port = int(os.environ.get("BASE_PORT", 16000))
with Cluster("first-server-replaced-offline", base_port, server_count=10, device_count=1) as cluster:
    # The test uses its own grid, and only the directories and the cleanup of the cluster.
    home, invitation, servers = f"{cluster.directory}/new-admin", f"{cluster.directory}/new.invitation", cluster.servers[:2]
    assert run_admin(home, "init") and run_admin(home, "invite", invitation)
    assert run_admin(home, "approve", initialize_server(servers[0]), "--trust-channel", "--offline")
    if not is_control:
        assert run_admin(home, "approve", initialize_server(servers[0]), "--trust-channel", "--offline", "--replace", 0)
    assert run_admin(home, "approve", initialize_server(servers[1]), "--trust-channel", "--offline")
    assert start_nodes(servers)
    if not any(run_admin(home, "publish") for _ in range(3)):
        violations.append("every enrolled server runs, and 'admin publish' reaches none")
    exit_with_result(violations + cluster.list_exited_nodes())
