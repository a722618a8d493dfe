"""A drain --cancel that exits with 0 must end the drain, also if it reaches only servers that missed the drain."""
from harness import *

is_control, violations = "control" in sys.argv[1:], []

with Cluster("drain-cancel-in-partition", 16000, server_count=11, device_count=1) as cluster:
    office_servers, branch_servers = cluster.servers[:8], cluster.servers[8:]
    first_home, second_home = f"{cluster.directory}/admin", f"{cluster.directory}/second-admin"
    shutil.copytree(first_home, second_home)
    assert start_nodes(cluster.servers if is_control else office_servers)
    run_command("admin", "drain", 0, "--home", first_home).check_returncode()
    for server in office_servers:
        server.stop_daemon()
    assert is_control or start_nodes(branch_servers)

    cancellation = run_command("admin", "drain", 0, "--cancel", "--home", second_home)
    log_message("drain --cancel ->", cancellation.returncode, cancellation.stdout, cancellation.stderr[-300:])
    assert start_nodes(office_servers)
    if cancellation.returncode != 0:
        run_command("admin", "drain", 0, "--cancel", "--home", second_home).check_returncode()
    run_command("admin", "publish", "--home", second_home).check_returncode()

    def get_state():
        return json.loads(run_command("grid", "status", "--json", "--home", second_home).stdout)["servers"][0]["state"]

    if wait_until(lambda: get_state() == "READY", 30, 1) is None:
        violations.append(f"drain --cancel and publish exited with 0, and server 0 is {get_state()}")
    exit_with_result(violations)
