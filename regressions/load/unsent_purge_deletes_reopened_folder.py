"""A purge that no server has received must not delete the folder after its retirement was cancelled.

Usage: unsent_purge_deletes_reopened_folder.py [merge] [--control]

Promises: an outdated administrator home purges no folder in use (CHANGELOG.md). A change that was not sent is dropped if its
retirement was changed meanwhile (docs/administration.md). An acknowledged version stays readable (docs/guarantees.md).
Steps: a folder is retired. `purge-folder` is killed after it has signed the purge, and before any server has it. --force only
replaces the delay of one day. A second home lists the folder as not purged and cancels the retirement, and a user saves a file.
Then the first home runs `admin list`.
With `merge`: the first home signs `purge-folder --offline` while the servers are stopped. After the cancellation and the save, the second
home runs `admin publish --merge` with the first one's `membership` file.
Expected: the purge is dropped, and a new device gets both files.
Got: the command exits with 0, and the servers delete the folder with the save that followed the cancellation.
Control: the first home signs the purge with --offline while the servers are stopped, and runs `admin list` itself.
"""
import os, shutil, signal, subprocess, sys, time
from harness import FLETTE_BINARY, Cluster, exit_with_result, log_message, run_command, start_nodes, wait_until

IS_CONTROL: bool = "--control" in sys.argv[1:]
IS_MERGE: bool = "merge" in sys.argv[1:]


def run_admin(home: str, *arguments) -> subprocess.CompletedProcess:
    result = run_command("admin", *arguments, "--home", home)
    lines = [line for line in (result.stdout + result.stderr).splitlines() if not line.startswith(("server ", "device "))]
    log_message("admin", *arguments[:3], "exit code", result.returncode, lines)
    return result


def kill_purge_after_signing(home: str) -> None:
    previous_size = os.stat(f"{home}/membership").st_size
    process = subprocess.Popen([FLETTE_BINARY, "admin", "purge-folder", "a", "--force", "--home", home])
    while os.stat(f"{home}/membership").st_size == previous_size:
        assert process.poll() is None
    process.kill()
    process.wait()


with Cluster("unsent-purge-deletes-reopened-folder", 26000, server_count=10, device_count=2) as cluster:
    writer, reader = cluster.devices
    first_home, second_home = f"{cluster.directory}/admin", f"{cluster.directory}/second-admin"
    shutil.copytree(first_home, second_home)
    assert start_nodes(cluster.servers + [writer])
    writer.write_file("old.dwg", b"old drawing")
    assert writer.wait_for_state("acknowledged", 120)
    assert run_admin(first_home, "retire-folder", "a").returncode == 0

    if IS_CONTROL or IS_MERGE:
        for server in cluster.servers:
            server.stop_daemon(signal.SIGTERM)
        assert run_admin(first_home, "purge-folder", "a", "--force", "--offline").returncode == 0
        assert start_nodes(cluster.servers)
    else:
        kill_purge_after_signing(first_home)
    time.sleep(2)
    assert "not purged" in run_admin(second_home, "list").stdout
    assert run_admin(second_home, "retire-folder", "a", "--cancel").returncode == 0
    writer.write_file("new.dwg", b"new drawing")
    assert wait_until(lambda: writer.wait_for_state("acknowledged", 20), 120) is not None

    if IS_MERGE and not IS_CONTROL:
        run_admin(second_home, "publish", "--merge", f"{first_home}/membership")
    else:
        run_admin(first_home, "list")
    assert start_nodes([reader])
    violations: list[str] = []
    if wait_until(lambda: reader.read_file("new.dwg") == b"new drawing" and reader.read_file("old.dwg"), 20) is None:
        result = run_admin(second_home, "retire-folder", "a", "--cancel")
        violations.append(f"the acknowledged files are unreadable: {reader.get_status()}; {result.stderr.strip()}")
    exit_with_result(violations)
