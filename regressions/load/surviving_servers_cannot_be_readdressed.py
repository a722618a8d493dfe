"""After the loss of 7 of 10 servers, set-address must make the other 3 reachable, also if all of them have moved."""
import os, signal, sys
from harness import Cluster, exit_with_result, log_message, read_file, run_command, start_nodes, wait_until

IS_CONTROL: bool = "control" in sys.argv[1:]
BASE_PORT: int = int(os.environ.get("BASE_PORT", 16200))


def run_logged(home: str, *arguments: object) -> int:
    result = run_command(*arguments, "--home", home)
    log_message(*arguments[:3], "->", result.returncode, (result.stdout + result.stderr).strip()[-250:])
    return result.returncode


with Cluster("readdress-surviving-servers", BASE_PORT, server_count=10) as cluster:
    (writer, reader), admin_home = cluster.devices, f"{cluster.directory}/admin"
    writer.write_file("plan.dwg", b"version 1")
    assert start_nodes(cluster.servers + [writer]) and writer.wait_for_state("acknowledged", 120)
    for node in cluster.nodes:
        node.stop_daemon(signal.SIGTERM)

    # Servers 0 to 2 survive and move to another network. In the control, server 0 keeps its address.
    moved_servers = cluster.servers[1 if IS_CONTROL else 0:3]
    for server in moved_servers:
        text: str = read_file(f"{server.home}/server.conf").decode()
        with open(f"{server.home}/server.conf", "w") as stream:
            stream.write(text.replace(f":{BASE_PORT + server.index}", f":{BASE_PORT + 20 + server.index}"))
    assert start_nodes(cluster.servers[:3])
    for server in moved_servers:
        arguments = ("admin", "set-address", server.index, f"127.0.0.1:{BASE_PORT + 20 + server.index}")
        assert run_logged(admin_home, *arguments) == 0 or run_logged(admin_home, *arguments, "--offline") == 0
    exit_code: int = run_logged(admin_home, "admin", "publish")
    invitation: str = f"{cluster.directory}/grid.invitation"
    run_logged(admin_home, "admin", "invite", invitation)
    run_logged(reader.home, "device", "init", "--name", reader.name, "--invitation", invitation)
    assert start_nodes([reader])
    violations: list[str] = []
    if wait_until(lambda: reader.read_file("plan.dwg") is not None, 30) is None:
        violations.append(f"admin publish exited with {exit_code}, and {reader.name} has no plan.dwg: {reader.get_status()}")
    exit_with_result(violations + cluster.list_exited_nodes())
