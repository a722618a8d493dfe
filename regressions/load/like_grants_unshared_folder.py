"""`approve --like` must not grant a folder that `unshare` has reported as not shared with the model device.

Promise: AD13, `approve --like` gives the same folders and access, even of a revoked device; docs/administration.md, `unshare` ends access.
Steps: a laptop has the folders a and payroll. It is lost and revoked. Its user leaves the payroll team, so the administrator runs
  `unshare payroll LAPTOP`, and later approves the replacement with `--like LAPTOP`.
Expected: the replacement cannot read payroll, or `unshare` fails.
Got: `unshare` prints "folder 'payroll' is not shared with device ..." and exits with 0, and the replacement reads and writes payroll.
The control runs `unshare` before `revoke`.
"""
import sys
from harness import Cluster, Node, exit_with_result, log_message, read_file, run_command, start_nodes, wait_until

IS_CONTROL = "control" in sys.argv

with Cluster("like-grants-unshared-folder", 19000, server_count=10, device_count=2) as cluster:
    (colleague, laptop), replacement = cluster.devices, Node(cluster, "device", 2)
    admin_home, invitation = f"{cluster.directory}/admin", f"{cluster.directory}/grid.invitation"

    def run_admin(*arguments):
        result = run_command("admin", *arguments, "--home", admin_home)
        log_message(arguments[0], f"exited with {result.returncode}:", result.stdout.splitlines(), result.stderr)
        return result

    assert start_nodes(cluster.servers + [colleague])
    run_admin("create-folder", "payroll").check_returncode()
    run_admin("share", "payroll", colleague.name, laptop.name).check_returncode()
    run_command("folder", "join", "payroll", f"{colleague.home}/folders/payroll", "--home", colleague.home).check_returncode()
    commands = [("revoke", laptop.name), ("unshare", "payroll", laptop.name)]
    if any(run_admin(*command).returncode != 0 for command in (reversed(commands) if IS_CONTROL else commands)):
        assert not IS_CONTROL
        exit_with_result([])
    with open(f"{colleague.home}/folders/payroll/salaries.csv", "wb") as stream:
        stream.write(b"saved after the unshare")
    assert colleague.wait_for_state("acknowledged", 60)

    run_admin("invite", invitation).check_returncode()
    run_command("device", "init", "--home", replacement.home, "--name", replacement.name, "--invitation", invitation).check_returncode()
    cluster.nodes.append(replacement)
    run_admin("approve", f"{replacement.home}/enrollment-request", "--trust-channel", "--like", laptop.name).check_returncode()
    violations, root = [], f"{replacement.home}/folders/payroll"
    if run_command("folder", "join", "payroll", root, "--home", replacement.home).returncode == 0:
        assert start_nodes([replacement])
        if wait_until(lambda: read_file(f"{root}/salaries.csv") is not None, 60) is not None:
            violations.append(f"the replacement read {read_file(f'{root}/salaries.csv')} from payroll; expected no access")
    exit_with_result(violations)
