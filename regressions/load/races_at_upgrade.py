"""A change that ccf6866 has not published must meet a colleague's published one by the ordinary rules.

The argument is the state of the laptop's old daemon during the changes: paused, offline or stopped.
"""

import os, signal, subprocess, sys, time
import harness
from harness import Cluster, exit_with_result, start_nodes
from rename_against_delete_before_upgrade import NEW_BINARY, require_condition

FILES = "echo a > a.txt; echo b > b.txt"
TREE = "mkdir -p A/B; echo a > A/B/a"

# Each race has a directory: (setup, published commands, queued command, expected entries). "!" marks an owner-only entry.
RACES = [
    (FILES, ["chmod 600 a.txt"], "mv a.txt a.md", "a.md! b.txt"),
    (FILES, ["chmod 600 a.txt"], "mv a.txt b.txt", "b.txt!"),
    (FILES, ["chmod 600 b.txt"], "mv a.txt b.txt", "b.txt!"),
    (FILES, ["chmod 600 a.txt"], "rm a.txt", "b.txt"),
    (FILES, ["chmod 600 a.txt"], "rm a.txt; echo new > c.txt", "b.txt c.txt"),
    (FILES, ["chmod 600 a.txt"], "mv a.txt a.md; echo edit >> a.md", "a.md! b.txt"),
    (FILES, ["chmod 755 a.txt", "chmod 700 a.txt"], "mv a.txt a.md", "a.md! b.txt"),
    (FILES, ["echo edit > a.txt", "chmod 600 a.txt"], "mv a.txt a.md", "a.md! a.txt! b.txt"),
    (FILES, ["mv a.txt a.md"], "chmod 600 a.txt", "a.md! b.txt"),
    (FILES, ["mv a.txt a.md", "echo edit > a.md"], "chmod 600 a.txt", "a.md! b.txt"),
    (FILES, ["mv a.txt b.txt"], "chmod 600 a.txt", "b.txt!"),
    (FILES, ["mv a.txt b.txt"], "chmod 600 b.txt", "b.txt!"),
    (FILES, ["rm a.txt; echo c > c.txt"], "chmod 600 a.txt", "b.txt c.txt"),
    (TREE, ["mv A X"], "mv A Y", "Y Y/B Y/B/a"),
    (TREE, ["mv A W", "mv W X"], "mv A Y; echo b > Y/B/b", "Y Y/B Y/B/a Y/B/b"),
    (TREE, ["mv A X"], "mv A/B A/C", "X X/C X/C/a"),
    (TREE, ["mv A X"], "chmod 700 A", "X! X/B X/B/a"),
    (TREE, ["chmod 700 A"], "rm -r A", ""),
]


def list_entries(root):
    paths = [f"{directory}/{name}" for directory, subdirectories, names in os.walk(root) for name in subdirectories + names]
    return " ".join(os.path.relpath(path, root) + ("" if os.stat(path).st_mode & 0o077 else "!") for path in sorted(paths))


def run_commands(device, commands):
    for index, command in enumerate(commands):
        os.makedirs(f"{device.root}/{index}", exist_ok=True)
        subprocess.run(["sh", "-ec", command], cwd=f"{device.root}/{index}", check=True)


def wait_for_sync(devices):
    for state in ("acknowledged", "synced"):
        for device in devices:
            response = device.call_api(f"wait/{state}", timeout=120, timeout_millis=90_000)
            require_condition(response.get("is_reached"), f"{device.name} is {state}: {response}")


def stop_nodes(nodes):
    for node in nodes:
        node.stop_daemon(signal.SIGTERM)


def compare_trees(cluster, expected_trees):
    wait_for_sync(cluster.devices)
    return [
        f"race {index} {RACES[index][1:3]}: {device.name} has '{entries}'; expected '{expected}'"
        for index, expected in enumerate(expected_trees)
        for device in cluster.devices
        if (entries := list_entries(f"{device.root}/{index}")) != expected
    ]


def find_violations(cluster, laptop_state):
    publisher, laptop = cluster.devices
    setups, published, queued, expected_trees = zip(*RACES)
    run_commands(publisher, [setup.replace("echo ", f"echo {index}") for index, setup in enumerate(setups)])
    require_condition(start_nodes(cluster.nodes), "the nodes start")
    wait_for_sync(cluster.devices)
    if laptop_state == "paused":
        laptop.call_api("pause", "POST")
    else:
        stop_nodes({"offline": cluster.servers, "stopped": [laptop]}[laptop_state])
    run_commands(laptop, queued)
    time.sleep(5)
    if laptop_state == "offline":
        stop_nodes([laptop])
        require_condition(start_nodes(cluster.servers), "the servers start again")
    for step_index in range(2):
        run_commands(publisher, ["".join(commands[step_index : step_index + 1]) for commands in published])
        wait_for_sync([publisher])

    stop_nodes([publisher, *([laptop] if laptop_state == "paused" else []), *cluster.servers])
    harness.FLETTE_BINARY = NEW_BINARY
    require_condition(start_nodes(cluster.nodes), "the upgraded nodes start")
    laptop.call_api("resume", "POST")
    violations = compare_trees(cluster, expected_trees)
    # No record of a race may bring a deleted entry back.
    run_commands(publisher, ["rm -rf ./*"] * len(RACES))
    return violations + compare_trees(cluster, [""] * len(RACES))


if __name__ == "__main__":
    harness.FLETTE_BINARY = os.environ["PROTOCOL_3_BINARY"]
    with Cluster("races-at-upgrade", 16500, server_count=10) as cluster:
        violations = find_violations(cluster, sys.argv[1])
    exit_with_result(violations)
