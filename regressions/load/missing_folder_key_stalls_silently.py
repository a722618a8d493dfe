"""A device that lacks its folder's current key must receive it, or report that it cannot sync.

Usage: missing_folder_key_stalls_silently.py [control]

Promises: a device sees each acknowledged version within 60 s (docs/guarantees.md). `problems` says why a folder cannot make
progress (docs/commands.md), and the device is then unhealthy (docs/monitoring.md). docs/security.md says only that a device
without the current key is read-only.
Steps: one administrator's home revokes d002 while it reaches 2 of 10 servers. A second home shares the folder with d001 while it
reaches the other 8. All servers return, and `admin share` is repeated with exit code 0. Then d000 saves a file.
Expected: the file reaches d001, since the repeated `share` reported read-write access. Until it does, d001 is unhealthy.
Got: d001 downloads nothing, `flette status` lists no problem, and `flette health` prints "healthy".
Control: the second home has received the revocation before it shares the folder.
"""
import shutil, sys, time
from harness import Cluster, exit_with_result, log_message, run_command, start_nodes, wait_until

IS_CONTROL: bool = "control" in sys.argv[1:]


def run_and_log(*arguments) -> int:
    result = run_command(*arguments)
    log_message(*arguments[:2], "exit code", result.returncode, result.stdout.splitlines())
    return result.returncode


with Cluster("missing-folder-key-stalls-silently", 26100, server_count=10, device_count=3) as cluster:
    writer, reader, _ = cluster.devices
    minority, majority = cluster.servers[:2], cluster.servers[2:]
    first_home, second_home = f"{cluster.directory}/admin", f"{cluster.directory}/second-admin"
    assert start_nodes(cluster.servers)
    assert run_and_log("admin", "unshare", "a", "d001", "--home", first_home) == 0
    shutil.copytree(first_home, second_home)

    for server in majority:
        server.stop_daemon()
    assert run_and_log("admin", "revoke", "d002", "--home", first_home) == 1
    if IS_CONTROL:
        run_and_log("admin", "list", "--home", second_home)
    for server in minority:
        server.stop_daemon()
    assert start_nodes(majority)
    assert run_and_log("admin", "share", "a", "d001", "--home", second_home) == 0
    assert start_nodes(minority)
    assert run_and_log("admin", "revoke", "d002", "--home", first_home) == 0
    assert run_and_log("admin", "share", "a", "d001", "--home", second_home) == 0

    assert start_nodes([writer, reader]) and writer.wait_for_state("synced", 120)
    time.sleep(3)
    writer.write_file("plan.dwg", b"drawing")
    assert writer.wait_for_state("acknowledged", 120)
    violations: list[str] = []
    if wait_until(lambda: reader.read_file("plan.dwg") == b"drawing", 65) is None:
        violations.append("d001 lacks plan.dwg 65 s after its acknowledgement, although `admin share` reported read-write access")
        if run_and_log("health", "--home", reader.home) == 0:
            violations.append(f"d001 is healthy and lists no problem: {reader.get_status()}")
    exit_with_result(violations)
