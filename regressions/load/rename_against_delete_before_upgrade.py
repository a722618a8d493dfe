"""Renamed files must survive if ccf6866 published both the renames and concurrent deletes, and the renamer merges those after its upgrade."""
import os, shutil, signal, time
import harness
from harness import Cluster, exit_with_result, list_files, start_nodes

NEW_BINARY = os.environ["FLETTE_BINARY"]
EXPECTED_PATHS = ["Final/plan.txt", "Kept/other.txt", "final.txt"]


def require_condition(condition, description):
    if not condition:
        raise RuntimeError(f"setup failed: {description}")


def find_violations(cluster):
    deleter, renamer = cluster.devices
    for path in ("draft.txt", "Draft/plan.txt", "Site/deleted.txt", "Site/other.txt"):
        deleter.write_file(path, path.encode())
    os.chmod(f"{deleter.root}/draft.txt", 0o600)
    os.mkdir(f"{deleter.root}/Draft/empty")
    require_condition(start_nodes(cluster.nodes), "the nodes start")
    require_condition(all(device.wait_for_state("synced", 90) for device in cluster.devices), "the devices are synced")

    # Each device reaches another half of the servers, so neither merges the other's records.
    cluster.set_link_mode("deleter", [deleter.name], cluster.servers[:10], "reset")
    cluster.set_link_mode("renamer", [renamer.name], cluster.servers[10:], "reset")
    time.sleep(2)
    shutil.rmtree(f"{deleter.root}/Draft")
    for path in ("draft.txt", "Site/deleted.txt"):
        os.remove(f"{deleter.root}/{path}")
    for source, target in (("draft.txt", "final.txt"), ("Draft", "Final"), ("Site", "Kept")):
        os.rename(f"{renamer.root}/{source}", f"{renamer.root}/{target}")
    require_condition(all(device.wait_for_state("acknowledged", 90) for device in cluster.devices), "all changes are acknowledged")
    require_condition(list(list_files(deleter.root)) == ["Site/other.txt"], "the deleter has merged no rename")

    for node in [*cluster.devices, *cluster.servers]:
        node.stop_daemon(signal.SIGTERM)
    cluster.clear_link_mode("deleter")
    cluster.clear_link_mode("renamer")
    harness.FLETTE_BINARY = NEW_BINARY
    require_condition(start_nodes(cluster.nodes), "the upgraded nodes start")
    require_condition(all(device.wait_for_state("synced", 90) for device in (renamer, deleter)), "the upgraded devices are synced")
    violations = []
    for device in cluster.devices:
        paths = sorted(list_files(device.root))
        if paths != EXPECTED_PATHS:
            violations.append(f"{device.name} has {paths}; expected {EXPECTED_PATHS}")
        elif not os.path.isdir(f"{device.root}/Final/empty") or os.stat(f"{device.root}/final.txt").st_mode & 0o077:
            violations.append(f"{device.name} lacks Final/empty, or final.txt is not owner-only")
    return violations


if __name__ == "__main__":
    harness.FLETTE_BINARY = os.environ["PROTOCOL_3_BINARY"]
    with Cluster("rename-against-delete-before-upgrade", 16500, server_count=20, use_proxy=True) as cluster:
        violations = find_violations(cluster)
    exit_with_result(violations)
