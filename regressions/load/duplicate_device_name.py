"""A second request for a device name, approved offline in an outdated home, must not displace the enrolled device or inherit its grants."""
from harness import *

is_control, violations = "control" in sys.argv[1:], []


def run_admin(home, *arguments):
    result = run_command("admin", *arguments, "--home", home)
    log_message("admin", *arguments[:1], "->", result.returncode, (result.stdout + result.stderr).strip()[:200])
    return result.returncode == 0


with Cluster("duplicate-device-name", 16000, server_count=10, device_count=1, use_proxy=True) as cluster:
    first_home, second_home, invitation = (f"{cluster.directory}/{name}" for name in ("admin", "second-admin", "grid.invitation"))
    (desktop,), first, second = cluster.devices, Node(cluster, "device", 1), Node(cluster, "device", 2)
    assert start_nodes(cluster.nodes) and run_admin(first_home, "invite", invitation)
    cluster.nodes += [first, second]
    for device in (first, second):
        run_command("device", "init", "--name", "laptop-17", "--invitation", invitation, "--home", device.home).check_returncode()
    shutil.copytree(first_home, second_home)
    assert run_admin(first_home, "create-folder", "Payroll")
    assert run_admin(first_home, "approve", f"{first.home}/enrollment-request", "--trust-channel", "--share", "a", "--share", "Payroll")
    run_command("folder", "join", "a", first.root, "--home", first.home).check_returncode()
    assert start_nodes([first]) and wait_until(lambda: first.wait_for_state("synced", 30), 120) is not None

    # The second home gives the other laptop read-only access to folder a, and none to Payroll.
    if not is_control:
        cluster.set_link_mode("administrator", ["other"], cluster.servers, "reset")
    is_approved = run_admin(second_home, "approve", f"{second.home}/enrollment-request", "--trust-channel", "--offline")
    if is_approved:
        run_admin(second_home, "share", "a", "laptop-17", "--read-only", "--offline")
    cluster.clear_link_mode("administrator")
    time.sleep(1)
    run_admin(second_home, "publish")
    # Any later revocation or unsharing rotates keys in the same way.
    assert run_admin(first_home, "rotate-key", "Payroll")

    first.write_file("plan.dwg", b"saved by the first laptop")
    if not first.wait_for_state("acknowledged", 20):
        violations.append(f"the enrolled laptop cannot save: {run_command('status', '--home', first.home).stdout!r}")
    result = run_command("folder", "list", "--home", second.home)
    log_message("folders of the second laptop:", result.stdout, result.stderr)
    if "Payroll" in result.stdout:
        violations.append(f"the second laptop has the key of Payroll, which was granted only to the first: {result.stdout!r}")
    exit_with_result(violations + cluster.list_exited_nodes())
