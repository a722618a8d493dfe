"""A file that ccf6866 has renamed is withheld, and not discarded, if a checkpoint lacks it and the daemon stops before the next barrier.

That checkpoint equals the one after a concurrent delete, whose rename ccf6866 has collected.
Steps: under ccf6866, the renamer renames a file and stops. The deleter deletes it, and the servers truncate the log. All nodes are upgraded.
The renamer's links are delayed, and are reset as soon as it has applied the checkpoint. It is stopped, and started on normal links.
With `control`, it is not stopped.
Expected: the renamer keeps and withholds the file.
Got: the file is only in `.flette/discarded`.
"""
import os, signal, sys
import harness
from harness import Cluster, exit_with_result, list_files, read_file, start_nodes, wait_until

NEW_BINARY = os.environ["FLETTE_BINARY"]


def require_condition(condition, description):
    if not condition:
        raise RuntimeError(f"setup failed: {description}")


def find_violations(cluster):
    deleter, renamer = cluster.devices
    for path in ("draft.txt", "obsolete.txt"):
        deleter.write_file(path, path.encode())
    require_condition(start_nodes(cluster.nodes), "the nodes start")
    require_condition(all(device.wait_for_state("synced", 90) for device in cluster.devices), "the devices are synced")
    os.rename(f"{renamer.root}/draft.txt", f"{renamer.root}/final.txt")
    require_condition(all(device.wait_for_state("synced", 90) for device in (renamer, deleter)), "the rename is synced")
    renamer.stop_daemon(signal.SIGTERM)
    for path in ("final.txt", "obsolete.txt"):
        os.remove(f"{deleter.root}/{path}")
    require_condition(deleter.wait_for_state("acknowledged", 90), "the deletes are acknowledged")
    is_truncated = lambda: all(server.get_metrics().get("flette_server_commits") == 0 for server in cluster.servers)
    require_condition(wait_until(is_truncated, 180) is not None, "the log is truncated")

    for node in [deleter, *cluster.servers]:
        node.stop_daemon()
    harness.FLETTE_BINARY = NEW_BINARY
    require_condition(start_nodes(cluster.servers), "the upgraded servers start")
    cluster.set_link_mode("renamer", [renamer.name], cluster.servers, "delay:0.5")
    renamer.start_daemon()
    has_merged = lambda: b"applied a checkpoint" in read_file(renamer.log_path)[renamer.log_offset:]
    require_condition(wait_until(has_merged, 120, 0.01) is not None, "the renamer applies the checkpoint")
    cluster.set_link_mode("renamer", [renamer.name], cluster.servers, "reset")
    # The ordinary delete is installed after the merge is stored.
    require_condition(wait_until(lambda: renamer.read_file("obsolete.txt") is None, 90) is not None, "the renamer installs the delete")
    if "control" not in sys.argv[1:]:
        renamer.stop_daemon(signal.SIGTERM)
        require_condition(start_nodes([renamer]), "the renamer starts again")
    cluster.clear_link_mode("renamer")
    list_withheld_paths = lambda: (renamer.call_api("withheld", folder="a") or {}).get("paths")
    wait_until(lambda: list_withheld_paths() or not list_files(renamer.root), 90)
    if list_withheld_paths() != ["final.txt"] or renamer.read_file("final.txt") != b"draft.txt":
        return [f"the renamer has {list_files(renamer.root)} and withholds {list_withheld_paths()}; expected final.txt in both"]
    return []


if __name__ == "__main__":
    harness.FLETTE_BINARY = os.environ["PROTOCOL_3_BINARY"]
    with Cluster("stop-during-upgraded-catch-up", 16500, server_count=10, use_proxy=True, retention="2s") as cluster:
        violations = find_violations(cluster)
    exit_with_result(violations)
