"""Renamed files must survive if ccf6866 published both the renames and concurrent deletes, and the renamer merges those after its upgrade.

With `retention`, the renamer returns after the servers have collected the content.
With `checkpoint`, the deletes follow the renames, and the renamer returns after the retention. It cannot tell that from a rename that
ccf6866 has collected 30 days after a concurrent delete, so it must withhold its renamed files.
With `late`, the deletes stay in the deleter's outbox until the upgraded renamer is synced.
"""
import os, shutil, signal, sys, time
import harness
from harness import Cluster, exit_with_result, list_files, measure_bytes, start_nodes, wait_until

NEW_BINARY = os.environ["FLETTE_BINARY"]
EXPECTED_PATHS = ["Final/plan.txt", "Kept/other.txt", "final.txt"]


def require_condition(condition, description):
    if not condition:
        raise RuntimeError(f"setup failed: {description}")


def find_late_delete_violations(cluster):
    deleter, renamer = cluster.devices
    deleter.write_file("draft.txt", b"draft")
    require_condition(start_nodes(cluster.nodes), "the nodes start")
    require_condition(all(device.wait_for_state("synced", 90) for device in cluster.devices), "the devices are synced")
    time.sleep(3)

    # The deleter crashes after the servers have prepared its segment, and before one receives its commit.
    list_volume_bytes = lambda: [measure_bytes(f"{server.home}/data/volumes") for server in cluster.servers]
    initial_bytes = list_volume_bytes()
    cluster.set_link_mode("deleter", [deleter.name], cluster.servers, "delay:1.5")
    os.remove(f"{deleter.root}/draft.txt")
    is_prepared = lambda: all(now > before for now, before in zip(list_volume_bytes(), initial_bytes))
    require_condition(wait_until(is_prepared, 60, 0.05) is not None, "the delete is prepared")
    cluster.set_link_mode("deleter", [deleter.name], cluster.servers, "drop_upload")
    time.sleep(5)
    deleter.stop_daemon()
    cluster.set_link_mode("deleter", [deleter.name], cluster.servers, "reset")
    time.sleep(2)
    cluster.clear_link_mode("deleter")
    os.rename(f"{renamer.root}/draft.txt", f"{renamer.root}/final.txt")
    require_condition(renamer.wait_for_state("synced", 90), "the rename is acknowledged")

    for node in [renamer, *cluster.servers]:
        node.stop_daemon(signal.SIGTERM)
    harness.FLETTE_BINARY = NEW_BINARY
    require_condition(start_nodes([*cluster.servers, renamer]) and renamer.wait_for_state("synced", 90), "the upgraded renamer is synced")
    require_condition(start_nodes([deleter]), "the upgraded deleter starts")
    require_condition(all(device.wait_for_state("synced", 90) for device in (deleter, renamer, deleter)), "the upgraded devices are synced")
    return [f"{device.name} has {list_files(device.root)}; expected final.txt" for device in cluster.devices if list_files(device.root) != ["final.txt"]]


def outlast_retention(deleter):
    for index in range(60):
        deleter.write_file("notes.txt", b"note %d" % index)
        time.sleep(1)
    os.remove(f"{deleter.root}/notes.txt")
    require_condition(deleter.wait_for_state("acknowledged", 90), "the deleter is acknowledged")


def find_checkpoint_violations(cluster):
    deleter, renamer = cluster.devices
    for path in ("draft.txt", "Draft/plan.txt", "obsolete.txt"):
        deleter.write_file(path, path.encode())
    require_condition(start_nodes(cluster.nodes), "the nodes start")
    require_condition(all(device.wait_for_state("synced", 90) for device in cluster.devices), "the devices are synced")
    time.sleep(3)
    for source, target in (("draft.txt", "final.txt"), ("Draft", "Final")):
        os.rename(f"{renamer.root}/{source}", f"{renamer.root}/{target}")
    require_condition(all(device.wait_for_state("synced", 90) for device in (renamer, deleter)), "the renames are synced")
    renamer.stop_daemon(signal.SIGTERM)
    shutil.rmtree(f"{deleter.root}/Final")
    for path in ("final.txt", "obsolete.txt"):
        os.remove(f"{deleter.root}/{path}")
    outlast_retention(deleter)

    for node in [deleter, *cluster.servers]:
        node.stop_daemon(signal.SIGTERM)
    harness.FLETTE_BINARY = NEW_BINARY
    require_condition(start_nodes(cluster.nodes), "the upgraded nodes start")
    require_condition(wait_until(lambda: renamer.read_file("obsolete.txt") is None, 90) is not None, "the renamer has merged the deletes")
    time.sleep(5)
    expected_paths = ["Final/plan.txt", "final.txt"]
    withheld_paths = renamer.call_api("withheld", folder="a")["paths"]
    if withheld_paths != expected_paths or list_files(deleter.root):
        return [f"the renamer withholds {withheld_paths}, and the deleter has {list_files(deleter.root)}; expected {expected_paths} and no file"]
    harness.run_command("folder", "withheld", "a", "--publish", "--home", renamer.home).check_returncode()
    require_condition(all(device.wait_for_state("synced", 90) for device in (renamer, deleter)), "the upgraded devices are synced")
    return [f"{device.name} has {list_files(device.root)}; expected {expected_paths}" for device in cluster.devices
            if sorted(list_files(device.root)) != expected_paths]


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
    require_condition(start_nodes([*cluster.servers, deleter]), "the upgraded nodes start")
    if "retention" in sys.argv[1:]:
        outlast_retention(deleter)
    require_condition(start_nodes([renamer]), "the upgraded renamer starts")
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
    find_case_violations = {"late": find_late_delete_violations, "checkpoint": find_checkpoint_violations}.get(sys.argv[-1])
    with Cluster("rename-against-delete-before-upgrade", 16500, server_count=10 if find_case_violations else 20, use_proxy=True,
                 retention="10s" if sys.argv[-1] in ("retention", "checkpoint") else "30d") as cluster:
        violations = (find_case_violations or find_violations)(cluster)
    exit_with_result(violations)
