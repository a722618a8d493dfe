"""An unshare that exits with 0 must also end a grant that another home had signed offline before it."""
from harness import *

is_control, violations = "control" in sys.argv[1:], []


def run_admin(home, *arguments):
    result = run_command("admin", *arguments, "--home", home)
    log_message("admin", *arguments[:3], "->", result.returncode, (result.stdout + result.stderr).strip()[:300])
    return result.returncode == 0


with Cluster("offline-share-after-unshare", 16000, server_count=10, device_count=2) as cluster:
    (writer, laptop), first_home, second_home = cluster.devices, f"{cluster.directory}/admin", f"{cluster.directory}/second-admin"
    assert start_nodes(cluster.servers) and run_admin(first_home, "unshare", "a", laptop.name)
    shutil.copytree(first_home, second_home)
    for server in cluster.servers:
        server.send_signal(signal.SIGSTOP)
    assert run_admin(second_home, "share", "a", laptop.name, "--offline")
    for server in cluster.servers:
        server.send_signal(signal.SIGCONT)
    if is_control:
        assert run_admin(second_home, "publish")
    assert run_admin(first_home, "unshare", "a", laptop.name)
    run_admin(second_home, "publish")

    assert start_nodes(cluster.devices)
    writer.write_file("salaries.xlsx", b"saved after the unshare")
    assert writer.wait_for_state("acknowledged", 120)
    if wait_until(lambda: laptop.read_file("salaries.xlsx") is not None, 10) is not None:
        violations.append("unshare exited with 0 after the share was signed, and the laptop received a later save")
    exit_with_result(violations + cluster.list_exited_nodes())
