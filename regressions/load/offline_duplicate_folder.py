"""A create-folder that a second administrator home signs with --offline must not hide the acknowledged files of a folder of that name."""
import signal, sys, time
from harness import Cluster, exit_with_result, log_message, read_file, run_command, start_nodes, wait_until

IS_CONTROL = "control" in sys.argv


def require_condition(condition, description):
    if not condition:
        raise RuntimeError(f"setup failed: {description}")


def run_admin(home, *arguments, check=True):
    result = run_command("admin", *arguments, "--home", home)
    log_message("admin", *arguments[:1], "->", result.returncode, (result.stdout + result.stderr).strip().splitlines()[:1])
    if check:
        result.check_returncode()
    return result


def run_setup_commands(home, *options, check=True):
    run_admin(home, "create-folder", "Bygg", *options, check=check)
    run_admin(home, "share", "Bygg", "d000", "d001", *options, check=check)


def find_violations(cluster):
    first_home, second_home = f"{cluster.directory}/admin", f"{cluster.directory}/second-admin"
    backup, passphrase_file = f"{cluster.directory}/grid.backup", f"{cluster.directory}/passphrase"
    writer, reader = cluster.devices
    require_condition(start_nodes(cluster.nodes), "the nodes start")
    with open(passphrase_file, "w") as stream:
        stream.write("correct horse battery\n")
    run_admin(first_home, "backup", backup, "--passphrase-file", passphrase_file)
    run_admin(second_home, "recover", backup, "--passphrase-file", passphrase_file)

    run_admin(first_home, "set-retention", "a", "60d")  # Any statement that the second home lacks.
    run_setup_commands(first_home)
    run_command("folder", "join", "Bygg", f"{writer.home}/Bygg", "--home", writer.home).check_returncode()
    with open(f"{writer.home}/Bygg/plan.dwg", "wb") as stream:
        stream.write(b"first save")
    require_condition(writer.wait_for_state("acknowledged", 60), "plan.dwg is acknowledged")

    # The second home repeats the same commands, which the manual calls safe. In the control it reaches the servers.
    if not IS_CONTROL:
        cluster.set_link_mode("administrator offline", ["other"], cluster.servers, "reset")
    run_setup_commands(second_home, "--offline", check=False)
    cluster.clear_link_mode("administrator offline")
    time.sleep(1)
    run_admin(second_home, "publish", check=False)

    violations = []
    run_command("folder", "join", "Bygg", f"{reader.home}/Bygg", "--home", reader.home).check_returncode()
    is_synced = reader.wait_for_state("synced", 60)
    if read_file(f"{reader.home}/Bygg/plan.dwg") != b"first save":
        violations.append(f"a device that joins Bygg lacks the acknowledged plan.dwg; wait --until synced returned {is_synced}")
    writer.stop_daemon(signal.SIGTERM)
    require_condition(start_nodes([writer]), "the writer restarts")
    with open(f"{writer.home}/Bygg/plan.dwg", "wb") as stream:
        stream.write(b"second save")
    if wait_until(lambda: read_file(f"{reader.home}/Bygg/plan.dwg") == b"second save", 65) is None:
        problems = writer.call_api("status")["folders"]["Bygg"]["problems"]
        violations.append(f"after a restart the writer does not sync Bygg: {problems}")
    log_message([line for line in run_admin(first_home, "list").stdout.splitlines() if line.startswith("folder")])
    return violations


if __name__ == "__main__":
    with Cluster("offline-duplicate-folder", 19000, server_count=10, use_proxy=True) as cluster:
        violations = find_violations(cluster)
    exit_with_result(violations)
