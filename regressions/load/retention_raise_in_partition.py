"""A change of the retention without --force must not shorten it at once, also if it reaches only servers that missed a raise."""
from harness import *

is_control, violations = "control" in sys.argv[1:], []


def run_admin(home, *arguments):
    result = run_command("admin", *arguments, "--home", home)
    log_message("admin", *arguments[:3], "->", result.returncode, (result.stdout + result.stderr).strip()[:300])
    return result.returncode == 0


with Cluster("retention-raise-in-partition", 16000, server_count=11, device_count=1, retention="5s", use_proxy=True) as cluster:
    (writer,), office_servers, branch_servers = cluster.devices, cluster.servers[:10], cluster.servers[10:]
    first_home, second_home = f"{cluster.directory}/admin", f"{cluster.directory}/second-admin"
    shutil.copytree(first_home, second_home)
    assert start_nodes(cluster.nodes) and writer.wait_for_state("synced", 120)
    if not is_control:
        cluster.set_link_mode("to-office", [server.name for server in branch_servers], office_servers, "reset")
        cluster.set_link_mode("to-branch", [node.name for node in office_servers + [writer]], branch_servers, "reset")
    cluster.set_link_mode("administrator", ["other"], branch_servers, "reset")
    time.sleep(2)
    assert run_admin(first_home, "set-retention", "a", "30d")
    writer.write_file("plan.dwg", b"version 1")
    assert writer.wait_for_state("acknowledged", 120)
    first_version = writer.call_api("history", folder="a", path="plan.dwg", limit=1)["versions"][0]["version"]
    writer.write_file("plan.dwg", b"version 2")
    assert writer.wait_for_state("acknowledged", 120)

    # The second home is in the branch, where the retention is still 5 s. A refusal is a right result.
    cluster.set_link_mode("administrator", ["other"], office_servers, "reset")
    time.sleep(1)
    run_admin(second_home, "set-retention", "a", "6s")
    for rule_name in list(cluster.link_rules):
        cluster.clear_link_mode(rule_name)
    time.sleep(1)
    run_admin(second_home, "publish")
    time.sleep(3)
    # A restart only shortens the wait for the next checkpoint.
    writer.stop_daemon(signal.SIGTERM)
    assert start_nodes([writer])
    time.sleep(35)

    output_path = f"{cluster.directory}/restored.dwg"
    result = run_command("restore", "a/plan.dwg", "--version", first_version, "--output", output_path, "--home", writer.home)
    if read_file(output_path) != b"version 1":
        violations.append(f"version 1, saved under a retention of 30 days, is not restorable: {result.stderr.strip()}")
    exit_with_result(violations + cluster.list_exited_nodes())
