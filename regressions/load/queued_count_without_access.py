"""status and admin devices must count the unsaved changes of an unshared folder, also after the daemon restarts."""
import signal, sys, time
from harness import Cluster, exit_with_result, log_message, run_command, start_nodes, wait_until

IS_CONTROL: bool = "control" in sys.argv[1:]

with Cluster("queued-count-without-access", 16200, server_count=10, device_count=1) as cluster:
    (laptop,), admin_home = cluster.devices, f"{cluster.directory}/admin"
    assert start_nodes(cluster.nodes) and laptop.wait_for_state("synced", 120)
    run_command("pause", "--home", laptop.home).check_returncode()
    laptop.write_file("survey.dwg", b"saved offline")
    time.sleep(3)
    run_command("admin", "unshare", "a", laptop.name, "--home", admin_home).check_returncode()
    run_command("resume", "--home", laptop.home).check_returncode()
    assert wait_until(lambda: "not shared" in str(laptop.get_status()), 60) is not None
    assert laptop.get_status().get("queued_count") == 1
    if not IS_CONTROL:
        laptop.stop_daemon(signal.SIGTERM)
        assert start_nodes([laptop])
    time.sleep(8)
    queued_count: int = laptop.get_status().get("queued_count", 0)
    listing: str = run_command("admin", "devices", "--home", admin_home).stdout
    log_message(laptop.get_status(), listing)
    violations: list[str] = [] if queued_count else [f"queued_count is 0 and admin devices prints {listing!r}; expected 1 queued"]
    exit_with_result(violations + cluster.list_exited_nodes())
