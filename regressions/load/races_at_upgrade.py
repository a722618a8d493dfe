"""A change that ccf6866 has queued must meet a colleague's published one by the ordinary rules. Argument: a key of RACES."""

import os, signal, sys, time
import harness
from harness import Cluster, exit_with_result, start_nodes
from rename_against_delete_before_upgrade import NEW_BINARY, require_condition


def start_chmod_race(publisher, laptop):
    os.chmod(f"{publisher.root}/A/plan.txt", 0o600)
    os.rename(f"{laptop.root}/A/plan.txt", f"{laptop.root}/A/plan.md")
    return {"A": False, "A/plan.md": True}


def start_rename_race(publisher, laptop):
    os.rename(f"{publisher.root}/A", f"{publisher.root}/X1")
    os.rename(f"{laptop.root}/A", f"{laptop.root}/X2")
    return {"X": False, "X/plan.txt": False}


RACES = {"chmod": start_chmod_race, "renames": start_rename_race}


def list_entries(root):
    """Returns (path without digits, is_owner_only) for each entry, so that either rename may win."""
    paths = [
        f"{directory}/{name}"
        for directory, subdirectories, names in os.walk(root)
        for name in subdirectories + names
    ]
    return sorted(
        (
            "".join(
                character
                for character in os.path.relpath(path, root)
                if not character.isdigit()
            ),
            not os.stat(path).st_mode & 0o077,
        )
        for path in paths
        if "/.flette" not in path
    )


def wait_for_sync(devices):
    require_condition(
        all(
            device.wait_for_state(state, 90)
            for state in ("acknowledged", "synced")
            for device in devices
        ),
        "the devices are synced",
    )


def find_violations(cluster, start_race):
    publisher, laptop = cluster.devices
    publisher.write_file("A/plan.txt", b"plan")
    require_condition(start_nodes(cluster.nodes), "the nodes start")
    wait_for_sync(cluster.devices)
    laptop.call_api("pause", "POST")
    expected = sorted(start_race(publisher, laptop).items())
    time.sleep(5)
    wait_for_sync([publisher])

    for node in [*cluster.devices, *cluster.servers]:
        node.stop_daemon(signal.SIGTERM)
    harness.FLETTE_BINARY = NEW_BINARY
    require_condition(start_nodes(cluster.nodes), "the upgraded nodes start")
    laptop.call_api("resume", "POST")
    wait_for_sync(cluster.devices)
    return [
        f"{device.name} has {entries}; expected {expected}"
        for device in cluster.devices
        if (entries := list_entries(device.root)) != expected
    ]


if __name__ == "__main__":
    harness.FLETTE_BINARY = os.environ["PROTOCOL_3_BINARY"]
    with Cluster("races-at-upgrade", 16500, server_count=10) as cluster:
        violations = find_violations(cluster, RACES[sys.argv[1]])
    exit_with_result(violations)
