"""An unshare that exits with 0 under --offline and is published must end the access, also against a concurrent grant."""
import sys, time
from harness import Cluster, exit_with_result, log_message, read_file, run_command, start_nodes, wait_until

IS_CONTROL = "control" in sys.argv


def require_condition(condition, description):
    if not condition:
        raise RuntimeError(f"setup failed: {description}")


def run_admin(home, *arguments, check=True):
    result = run_command("admin", *arguments, "--home", home)
    log_message("admin", *arguments[:1], "->", result.returncode, (result.stdout + result.stderr).strip().splitlines()[:2])
    if check:
        result.check_returncode()
    return result


def find_violations(cluster):
    first_home, second_home = f"{cluster.directory}/admin", f"{cluster.directory}/second-admin"
    backup, passphrase_file = f"{cluster.directory}/grid.backup", f"{cluster.directory}/passphrase"
    owner, guest = cluster.devices
    require_condition(start_nodes(cluster.nodes), "the nodes start")
    with open(passphrase_file, "w") as stream:
        stream.write("correct horse battery\n")
    run_admin(first_home, "create-folder", "Payroll")
    run_admin(first_home, "share", "Payroll", "d000")
    run_admin(first_home, "backup", backup, "--passphrase-file", passphrase_file)
    run_admin(second_home, "recover", backup, "--passphrase-file", passphrase_file)
    run_admin(first_home, "share", "Payroll", "d001")
    for device in cluster.devices:
        run_command("folder", "join", "Payroll", f"{device.home}/Payroll", "--home", device.home).check_returncode()
        require_condition(device.wait_for_state("synced", 60), f"{device.name} is synced")

    if IS_CONTROL:  # The second home learns of the grant before it goes offline.
        run_admin(second_home, "list")
    cluster.set_link_mode("administrator offline", ["other"], cluster.servers, "reset")
    unshare = run_admin(second_home, "unshare", "Payroll", "d001", "--offline", check=False)
    cluster.clear_link_mode("administrator offline")
    time.sleep(1)
    if unshare.returncode != 0 or run_admin(second_home, "publish", check=False).returncode != 0:
        require_condition(not IS_CONTROL, "the control publishes the unshare")
        return []

    time.sleep(3)
    with open(f"{owner.home}/Payroll/salaries.xlsx", "wb") as stream:
        stream.write(b"saved after the unshare")
    require_condition(owner.wait_for_state("acknowledged", 60), "salaries.xlsx is acknowledged")
    if wait_until(lambda: read_file(f"{guest.home}/Payroll/salaries.xlsx") is not None, 20) is None:
        return []
    return ["d001 received a file that was saved after 'unshare --offline' and 'publish' had both exited with 0"]


if __name__ == "__main__":
    with Cluster("offline-unshare-ignored", 19000, server_count=10, use_proxy=True) as cluster:
        violations = find_violations(cluster)
    exit_with_result(violations)
