"""A purge must not delete a folder whose retirement was cancelled, also if it reaches only servers that missed the cancellation."""
from harness import *

is_control, violations = "control" in sys.argv[1:], []


def run_admin(home, *arguments):
    result = run_command("admin", *arguments, "--home", home)
    log_message("admin", *arguments[:3], "->", result.returncode, (result.stdout + result.stderr).strip()[:300])
    return result.returncode == 0


with Cluster("purge-in-partition", 16000, server_count=10, device_count=2) as cluster:
    (writer, reader), office_servers, stale_server = cluster.devices, cluster.servers[:9], cluster.servers[9]
    first_home, second_home = f"{cluster.directory}/admin", f"{cluster.directory}/second-admin"
    shutil.copytree(first_home, second_home)
    assert start_nodes(cluster.servers + [writer])
    writer.write_file("plan.dwg", b"version 1")
    assert writer.wait_for_state("acknowledged", 120)
    writer.stop_daemon(signal.SIGTERM)
    assert run_admin(first_home, "retire-folder", "a")
    if not is_control:
        stale_server.stop_daemon()
    assert run_admin(first_home, "retire-folder", "a", "--cancel")

    # The second home reaches one server. --force only replaces the delay of one day.
    for server in office_servers:
        server.send_signal(signal.SIGSTOP)
    assert is_control or start_nodes([stale_server])
    run_admin(second_home, "purge-folder", "a", "--force")
    for server in office_servers:
        server.send_signal(signal.SIGCONT)
    run_admin(second_home, "publish")

    assert start_nodes([reader])
    if wait_until(lambda: reader.read_file("plan.dwg") == b"version 1", 25) is None:
        run_admin(first_home, "retire-folder", "a", "--cancel")
        status = json.loads(run_command("grid", "status", "--json", "--home", first_home).stdout)
        violations.append(f"plan.dwg is unreadable; commit counts: {[server['commit_count'] for server in status['servers']]}")
    exit_with_result(violations + cluster.list_exited_nodes())
