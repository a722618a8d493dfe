"""A cancelled retirement of a folder must not drop a delete that a laptop had queued before it."""
import os, sys, time
from harness import Cluster, exit_with_result, list_files, log_message, run_command, start_nodes, wait_until

IS_CONTROL: bool = "control" in sys.argv[1:]

with Cluster("retirement-undoes-delete", 16200, server_count=10) as cluster:
    (laptop, desktop), admin_home = cluster.devices, f"{cluster.directory}/admin"
    assert start_nodes(cluster.nodes)
    laptop.write_file("deleted.dwg", b"obsolete")
    laptop.write_file("kept.dwg", b"current")
    assert laptop.wait_for_state("acknowledged", 120) and desktop.wait_for_state("synced", 120)
    run_command("pause", "--home", laptop.home).check_returncode()
    os.remove(f"{laptop.root}/deleted.dwg")
    time.sleep(5)
    run_command("admin", "retire-folder", "a", "--home", admin_home).check_returncode()
    if not IS_CONTROL:
        run_command("resume", "--home", laptop.home).check_returncode()
        assert wait_until(lambda: "is retired" in str(laptop.get_status()), 60) is not None
        time.sleep(3)
    run_command("admin", "retire-folder", "a", "--cancel", "--home", admin_home).check_returncode()
    run_command("resume", "--home", laptop.home).check_returncode()
    assert laptop.wait_for_state("acknowledged", 120) and all(device.wait_for_state("synced", 120) for device in cluster.devices)
    log_message(laptop.get_status())
    violations: list[str] = [f"{device.name} has {list_files(device.root)}; expected ['kept.dwg']"
                             for device in cluster.devices if list_files(device.root) != ["kept.dwg"]]
    exit_with_result(violations + cluster.list_exited_nodes())
