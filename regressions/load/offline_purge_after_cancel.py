"""A purge from an outdated administrator home must not delete a folder whose retirement was cancelled and that has newer saves."""
from harness import *

is_control, violations = "control" in sys.argv[1:], []


def run_admin(home, *arguments):
    result = run_command("admin", *arguments, "--home", home)
    log_message("admin", *arguments[:2], "->", result.returncode, (result.stdout + result.stderr).strip()[:200])
    return result.returncode == 0


with Cluster("offline-purge-after-cancel", 16000, server_count=10, device_count=2, use_proxy=True) as cluster:
    writer, reader = cluster.devices
    first_home, second_home = f"{cluster.directory}/admin", f"{cluster.directory}/second-admin"
    assert start_nodes(cluster.servers + [writer]) and writer.wait_for_state("synced", 120)
    assert run_admin(first_home, "retire-folder", "a")
    shutil.copytree(first_home, second_home)
    assert run_admin(first_home, "retire-folder", "a", "--cancel")
    writer.write_file("plan.dwg", b"saved after the cancellation")
    assert writer.wait_for_state("acknowledged", 120)
    writer.stop_daemon(signal.SIGTERM)

    # --force only replaces the delay of one day. The control differs in that the second home reaches the servers.
    if not is_control:
        cluster.set_link_mode("administrator", ["other"], cluster.servers, "reset")
    run_admin(second_home, "purge-folder", "a", "--force", "--offline")
    cluster.clear_link_mode("administrator")
    time.sleep(1)
    run_admin(second_home, "list")
    time.sleep(5)
    run_admin(first_home, "retire-folder", "a", "--cancel")

    assert start_nodes([reader])
    if wait_until(lambda: reader.read_file("plan.dwg") == b"saved after the cancellation", 20) is None:
        status = json.loads(run_command("grid", "status", "--json", "--home", first_home).stdout)
        violations.append(f"the acknowledged plan.dwg is unreadable; commit counts: {[server['commit_count'] for server in status['servers']]}")
    exit_with_result(violations + cluster.list_exited_nodes())
