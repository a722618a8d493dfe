"""After the loss of 7 of 10 servers and of every device, an administrator can enroll a device that reads the files."""
from harness import *

is_control, violations = "control" in sys.argv[1:], []
with Cluster("new-device-with-three-servers", 16000, server_count=10, device_count=1) as cluster:
    (writer,), reader = cluster.devices, Node(cluster, "device", 1)
    admin_home, invitation = f"{cluster.directory}/admin", f"{cluster.directory}/grid.invitation"
    assert start_nodes(cluster.nodes)
    writer.write_file("plan.dwg", b"plan")
    assert writer.wait_for_state("acknowledged", 120)
    for node in [writer] + ([] if is_control else cluster.servers[3:]):
        node.stop_daemon()

    run_command("admin", "invite", invitation, "--home", admin_home).check_returncode()
    run_command("device", "init", "--name", reader.name, "--invitation", invitation, "--home", reader.home).check_returncode()
    cluster.nodes.append(reader)
    assert start_nodes([reader])
    approval = ["admin", "approve", f"{reader.home}/enrollment-request", "--trust-channel", "--share", "a", "--home", admin_home]
    if not is_control and run_command(*approval).returncode == 0:
        violations.append("approve succeeded with 3 of 10 servers and without --force")
    result = run_command(*approval, "--force")
    if result.returncode != 0:
        violations.append(f"approve --force failed: {result.stderr.strip()}")
    else:
        assert wait_until(lambda: run_command("folder", "join", "a", reader.root, "--home", reader.home).returncode == 0, 60) is not None
        if wait_until(lambda: reader.read_file("plan.dwg") == b"plan", 60) is None:
            violations.append(f"the new device lacks plan.dwg after 60 s: {reader.get_status()}")
    exit_with_result(violations + cluster.list_exited_nodes())
