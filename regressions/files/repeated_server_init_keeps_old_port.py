"""A repeated `server init` with a corrected address must listen there, or say that it does not.

Promise: docs/commands.md: `server init --address HOST:PORT [--listen HOST:PORT]` is "safe to repeat".
Steps: run `server init` with a mistyped port, and again with the right `--address` and `--listen`. Approve the request, and start the server.
Expected: `grid status` reaches the new server, or the second `init` has failed or warned.
Got: both exit with 0 and no warning. The request has the new port and `server.conf` the old one, so the server is unreachable.
Control (--control): both runs have the right port.
"""
from harness import *


def test_repeated_init(cluster, device):
    admin_home, server_home = cluster.directory / "admin", cluster.directory / "servers" / "s010"
    invitation_path = cluster.temporary_directory / "invitation"
    port = int(os.environ["BASE_PORT"]) + 10
    cluster.run_command("admin", "invite", invitation_path, "--home", admin_home)
    for init_port in (port if "--control" in sys.argv else port + 1, port):
        result = cluster.run_command("server", "init", "--home", server_home, "--invitation", invitation_path,
                                     "--address", f"127.0.0.1:{init_port}", "--listen", f"127.0.0.1:{init_port}", check=False)
    if result.returncode != 0 or "warning" in result.stderr:
        return
    cluster.run_command("admin", "approve", server_home / "enrollment-request", "--trust-channel", "--home", admin_home)
    cluster.start_nodes()
    servers = json.loads(cluster.run_command("grid", "status", "--json", "--home", admin_home, check=False).stdout)["servers"]
    check_equal("unreachable servers", [server["number"] for server in servers if server["state"].lower() == "unreachable"], [])


run_scenario(test_repeated_init, device_count=1)
