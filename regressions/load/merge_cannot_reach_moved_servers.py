"""An administrator home from an old backup must be able to readdress servers that only a node's membership file names.

Usage: merge_cannot_reach_moved_servers.py [--control]

Promise: the key's backup may be old, and `admin publish --merge` with any node's `membership` file then suffices (docs/recovery.md).
Steps: the key is backed up before the present server is enrolled. The office is lost with the administrator's home, and the server
gets another address. The administrator runs `recover`, `publish --merge` with the server's file, and `set-address`.
Expected: the home reaches the server.
Got: `publish --merge` keeps nothing, because no server answers at its listed address. `set-address` then knows no server, also with --offline.
Control: the server keeps its address.
"""
import os, shutil, signal, sys
from harness import Cluster, exit_with_result, log_message, read_file, run_command, start_nodes

IS_CONTROL: bool = "--control" in sys.argv[1:]
BASE_PORT: int = int(os.environ.get("BASE_PORT", 26300))


def run_admin(home: str, *arguments: object) -> bool:
    result = run_command("admin", *arguments, "--home", home)
    log_message("admin", *arguments[:2], "exit code", result.returncode, (result.stdout + result.stderr).strip()[-300:])
    return result.returncode == 0


with Cluster("merge-cannot-reach-moved-servers", BASE_PORT, server_count=10, device_count=1) as cluster:
    # The test uses its own grid, and only the directories and the cleanup of the cluster.
    directory, server = cluster.directory, cluster.servers[0]
    lost_home, recovered_home = f"{directory}/lost-admin", f"{directory}/recovered-admin"
    old_address, new_address = f"127.0.0.1:{BASE_PORT}", f"127.0.0.1:{BASE_PORT + (0 if IS_CONTROL else 20)}"
    with open(f"{directory}/passphrase", "w") as stream:
        stream.write("a passphrase that is long enough")
    backup_arguments = (f"{directory}/grid.backup", "--passphrase-file", f"{directory}/passphrase")
    assert run_admin(lost_home, "init") and run_admin(lost_home, "invite", f"{directory}/new.invitation")
    assert run_admin(lost_home, "backup", *backup_arguments)
    shutil.rmtree(server.home)
    run_command("server", "init", "--home", server.home, "--invitation", f"{directory}/new.invitation",
                "--address", old_address, "--listen", old_address).check_returncode()
    server.start_daemon()
    run_admin(lost_home, "approve", f"{server.home}/enrollment-request", "--trust-channel", "--offline")
    assert server.wait_until_ready() and run_admin(lost_home, "publish")

    server.stop_daemon(signal.SIGTERM)
    shutil.rmtree(lost_home)
    text: str = read_file(f"{server.home}/server.conf").decode()
    with open(f"{server.home}/server.conf", "w") as stream:
        stream.write(text.replace(old_address, new_address))
    assert start_nodes([server]) and run_admin(recovered_home, "recover", *backup_arguments)
    merge_arguments = ("publish", "--merge", f"{server.home}/membership")
    run_admin(recovered_home, *merge_arguments)
    if not run_admin(recovered_home, "set-address", 0, new_address):
        run_admin(recovered_home, "set-address", 0, new_address, "--offline")
    is_reached: bool = run_admin(recovered_home, *merge_arguments)
    exit_with_result([] if is_reached else ["the server runs, and no command lets the recovered home reach it"])
