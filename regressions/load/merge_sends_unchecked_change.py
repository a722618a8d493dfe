"""`admin publish --merge` must find the servers of a file, and send none of its offline changes unchecked.

Usage: merge_sends_unchecked_change.py [control]

Promise: an offline change is dropped if its name was taken meanwhile (docs/administration.md).
Steps: a second administrator home creates a folder offline, and the first creates one of the same name. A third home, which knows only
a former address of the server, merges the second one's `membership`.
Expected: the third home has the first one's statements, and no others.
Got: it also sent the offline statement, without the check against the newest membership.
Control: the third home merges the server's `membership`.
"""
import os, shutil, sys
from harness import Cluster, exit_with_result, log_message, read_file, run_command, start_nodes, wait_until

IS_CONTROL: bool = "control" in sys.argv[1:]
BASE_PORT: int = int(os.environ.get("BASE_PORT", 16000))


def try_set_address(home, address):
    result = run_command("admin", "set-address", "0", address, "--home", home)
    log_message(result.stderr)
    assert result.returncode == 0 or "no server was reached" in result.stderr, result.stderr
    return result.returncode == 0


def run_admin(home: str, *arguments: str) -> str:
    result = run_command("admin", *arguments, "--home", home)
    log_message("admin", *arguments[:3], "->", result.returncode, (result.stdout + result.stderr).strip()[:300])
    result.check_returncode()
    return result.stdout


with Cluster("merge-sends-unchecked-change", BASE_PORT, server_count=10, device_count=1) as cluster:
    # The test uses its own grid of one server, and only the directories and the cleanup of the cluster.
    first_home, second_home, third_home, invitation = (f"{cluster.directory}/{name}" for name in ("first", "second", "third", "new.invitation"))
    server, address = cluster.servers[0], f"127.0.0.1:{BASE_PORT}"
    run_admin(first_home, "init")
    run_admin(first_home, "invite", invitation)
    shutil.rmtree(server.home)
    run_command("server", "init", "--home", server.home, "--invitation", invitation, "--address", f"127.0.0.1:{BASE_PORT + 1}", "--listen", address).check_returncode()
    run_admin(first_home, "approve", f"{server.home}/enrollment-request", "--trust-channel", "--offline")
    shutil.copytree(first_home, third_home)
    assert start_nodes([server])
    # The server restarts its listener 0.5 s after this command's first exchange has enrolled it, which can fail the second one.
    assert wait_until(lambda: try_set_address(first_home, address), 60) is not None
    server.stop_daemon()
    shutil.copytree(first_home, second_home)
    run_admin(second_home, "create-folder", "plans", "--retention", "1d", "--offline")
    assert start_nodes([server])
    run_admin(first_home, "create-folder", "plans")
    expected_membership = read_file(f"{server.home}/membership")

    run_admin(third_home, "publish", "--merge", f"{server.home if IS_CONTROL else second_home}/membership")

    assert "plans" in run_admin(third_home, "list")
    exit_with_result([] if read_file(f"{server.home}/membership") == expected_membership else ["the server has received the offline statement"])
