"""An unsent drain must be dropped after another administrator home has drained the server and cancelled that.

Usage: interrupted_drain_applies_again.py [--control]

Promise: an offline or interrupted change is dropped if its server was changed meanwhile (docs/administration.md).
Steps: the first home signs `drain 10 --offline` while the servers are stopped, which leaves the same state as an interrupted command.
A second home drains server 10 and cancels that. Then the first home runs `admin list`.
Expected: server 10 stays active.
Got: it is draining again, without a warning.
Control: the second home also changes the server's site.
"""
import shutil, sys
from harness import Cluster, exit_with_result, run_command, start_nodes


def run_admin(home: str, *arguments) -> str:
    result = run_command("admin", *arguments, "--home", home)
    assert result.returncode == 0, result.stderr
    return result.stdout


with Cluster("interrupted-drain-applies-again", 26000, server_count=11, device_count=1) as cluster:
    first_home, second_home = f"{cluster.directory}/admin", f"{cluster.directory}/second-admin"
    assert start_nodes(cluster.servers)
    run_admin(first_home, "publish")
    shutil.copytree(first_home, second_home)
    for server in cluster.servers:
        server.stop_daemon()
    run_admin(first_home, "drain", 10, "--offline")
    assert start_nodes(cluster.servers)
    run_admin(second_home, "drain", 10)
    assert "draining" in run_admin(second_home, "list")
    run_admin(second_home, "drain", 10, "--cancel")
    if "--control" in sys.argv[1:]:
        run_admin(second_home, "set-site", "office", 10)
    run_admin(first_home, "list")
    is_draining = "draining" in run_admin(second_home, "list")
    exit_with_result(["server 10 is draining after the cancellation"] if is_draining else [])
