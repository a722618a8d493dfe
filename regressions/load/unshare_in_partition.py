"""An unshare that exits with 0 must end the access, also if it reaches only servers that missed an unshare and a share."""
from harness import *

is_control, violations = "control" in sys.argv[1:], []


def run_admin(home, *arguments):
    result = run_command("admin", *arguments, "--home", home)
    log_message("admin", *arguments[:3], "->", result.returncode, (result.stdout + result.stderr).strip()[:300])
    return result.returncode == 0


with Cluster("unshare-in-partition", 16000, server_count=10, device_count=2, use_proxy=True) as cluster:
    (writer, laptop), office_servers, branch_servers = cluster.devices, cluster.servers[:7], cluster.servers[7:]
    first_home, second_home = f"{cluster.directory}/admin", f"{cluster.directory}/second-admin"
    shutil.copytree(first_home, second_home)
    assert start_nodes(cluster.servers)
    if not is_control:
        cluster.set_link_mode("to-office", [server.name for server in branch_servers], office_servers, "reset")
        cluster.set_link_mode("to-branch", [server.name for server in office_servers], branch_servers, "reset")
    cluster.set_link_mode("administrator", ["other"], branch_servers, "reset")
    time.sleep(2)
    assert run_admin(first_home, "unshare", "a", laptop.name) and run_admin(first_home, "share", "a", laptop.name)

    cluster.set_link_mode("administrator", ["other"], office_servers, "reset")
    time.sleep(5)
    is_unshared = run_admin(second_home, "unshare", "a", laptop.name)
    for rule_name in list(cluster.link_rules):
        cluster.clear_link_mode(rule_name)
    time.sleep(1)
    is_unshared = run_admin(second_home, "publish") and is_unshared

    assert start_nodes(cluster.devices)
    writer.write_file("salaries.xlsx", b"saved after the unshare")
    assert writer.wait_for_state("acknowledged", 120)
    if is_unshared and wait_until(lambda: laptop.read_file("salaries.xlsx") is not None, 15) is not None:
        violations.append("unshare and publish exited with 0, and the laptop received a later save")
    exit_with_result(violations + cluster.list_exited_nodes())
