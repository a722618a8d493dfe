"""A create-folder that reached only a cut-off server must not hide a later folder of that name that has acknowledged files."""
from harness import *

is_control, violations = "control" in sys.argv[1:], []


def run_admin(home, *arguments):
    result = run_command("admin", *arguments, "--home", home)
    log_message("admin", *arguments[:3], "->", result.returncode, (result.stdout + result.stderr).strip()[:300])
    return result.returncode == 0


with Cluster("earlier-folder-in-partition", 16000, server_count=11, device_count=2, use_proxy=True) as cluster:
    (writer, reader), office_servers, branch_servers = cluster.devices, cluster.servers[:10], cluster.servers[10:]
    first_home, second_home = f"{cluster.directory}/admin", f"{cluster.directory}/second-admin"
    shutil.copytree(first_home, second_home)
    assert start_nodes(cluster.nodes) and writer.wait_for_state("synced", 120)
    if not is_control:
        cluster.set_link_mode("to-office", [server.name for server in branch_servers], office_servers, "reset")
        cluster.set_link_mode("to-branch", [node.name for node in office_servers + cluster.devices], branch_servers, "reset")
    cluster.set_link_mode("administrator", ["other"], office_servers, "reset")
    time.sleep(2)
    run_admin(second_home, "create-folder", "Bygg")

    # The folder does not appear in the office, so the first home creates it there.
    cluster.set_link_mode("administrator", ["other"], branch_servers, "reset")
    time.sleep(3)
    assert run_admin(first_home, "create-folder", "Bygg") and run_admin(first_home, "share", "Bygg", writer.name)
    run_command("folder", "join", "Bygg", f"{writer.home}/Bygg", "--home", writer.home).check_returncode()
    with open(f"{writer.home}/Bygg/plan.dwg", "wb") as stream:
        stream.write(b"version 1")
    assert writer.wait_for_state("acknowledged", 120)
    for rule_name in list(cluster.link_rules):
        cluster.clear_link_mode(rule_name)
    time.sleep(1)

    assert run_admin(first_home, "share", "Bygg", reader.name)
    run_command("folder", "join", "Bygg", f"{reader.home}/Bygg", "--home", reader.home).check_returncode()
    is_synced = reader.wait_for_state("synced", 60)
    if wait_until(lambda: read_file(f"{reader.home}/Bygg/plan.dwg") == b"version 1", 10) is None:
        log_message([line for line in run_command("admin", "list", "--home", first_home).stdout.splitlines() if line.startswith("folder")])
        violations.append(f"a device that joins Bygg lacks the acknowledged plan.dwg; wait --until synced returned {is_synced}")
    exit_with_result(violations + cluster.list_exited_nodes())
