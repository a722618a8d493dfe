"""discard on a device that became read-only between signing and sending a commit must drop the edit."""
from harness import *

is_control, violations = "control" in sys.argv[1:], []
with Cluster("signed-commit-read-only", 16000, server_count=10, device_count=2, use_proxy=True) as cluster:
    (laptop, desktop), admin_home = cluster.devices, f"{cluster.directory}/admin"
    assert start_nodes(cluster.nodes) and laptop.wait_for_state("synced", 120)
    laptop.write_file("plan.dwg", b"version 1")
    assert laptop.wait_for_state("acknowledged", 120) and desktop.wait_for_state("synced", 120)

    # The laptop loses its link after 10 servers have prepared its segment. In the control it loses the link before the save.
    list_volume_bytes = lambda: [measure_bytes(f"{server.home}/data/volumes") for server in cluster.servers]
    initial_bytes, content = list_volume_bytes(), os.urandom(6000)
    cluster.set_link_mode("laptop", [laptop.name], cluster.servers, "reset" if is_control else "delay:1.5")
    time.sleep(1)
    laptop.write_file("plan.dwg", content)
    if not is_control:
        assert wait_until(lambda: all(now > before + 2000 for now, before in zip(list_volume_bytes(), initial_bytes)), 60, 0.05) is not None
        cluster.set_link_mode("laptop", [laptop.name], cluster.servers, "drop_upload")
    time.sleep(5)
    cluster.set_link_mode("laptop", [laptop.name], cluster.servers, "reset")
    run_command("admin", "share", "a", laptop.name, "--read-only", "--home", admin_home).check_returncode()
    cluster.clear_link_mode("laptop")
    assert desktop.wait_for_state("synced", 60) and desktop.read_file("plan.dwg") == b"version 1"
    assert wait_until(lambda: "read-only" in run_command("status", "--home", laptop.home).stdout, 60, 1) is not None

    result = run_command("discard", "a/plan.dwg", "--home", laptop.home)
    log_message("discard:", result.returncode, result.stdout, result.stderr)
    is_synced = laptop.wait_for_state("synced", 30)
    log_message("synced:", is_synced, run_command("status", "--home", laptop.home).stdout)
    if not is_synced or laptop.read_file("plan.dwg") != b"version 1":
        violations.append(f"30 s after discard: is_synced={is_synced}, has_own_edit={laptop.read_file('plan.dwg') == content}")
    exit_with_result(violations + cluster.list_exited_nodes())
