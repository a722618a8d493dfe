"""The queue of ccf68664 must be published whole if the index is lost before the upgraded daemon first starts.

Usage: lost_index_at_upgrade_revives_deleted_entries.py [--control]

Promises: a lost index acts like a crash, and an upgrade keeps queued changes (CHANGELOG.md). Offline saves are never dropped (docs/guarantees.md).
Environment: PROTOCOL_3_BINARY is the launcher of ccf68664.
Steps: under the earlier release, a paused laptop runs each entry of STEPS_BY_CASE in a directory of its own, with 6 s between two steps.
Its daemon is stopped, `state/` is removed, and the new release is started. No other device changes anything.
Expected: both devices have the laptop's tree, and the history has each offline save.
Got: the deleted directory and the deleted file return, a rename is undone, another becomes a conflict, the new directory vanishes, and the
history lacks the save. The waits succeed.
Control: `state/` is kept.
"""
import os, shutil, signal, subprocess, sys, time
import harness
from harness import Cluster, exit_with_result, log_message, read_file, run_command, start_nodes

IS_CONTROL: bool = "--control" in sys.argv[1:]
NEW_BINARY: str = os.environ["FLETTE_BINARY"]
SAVE_SIZE: int = 777
STEPS_BY_CASE: dict[str, list[str]] = {
    "deleted_directory": ["rm -r D"],
    "reused_file_name": ["rm D/x.dwg", "mv a.dwg D/x.dwg"],
    "reused_directory_name": ["rm -r D", "echo edited > E/y.dwg", "mv E D"],
    "new_directory_at_former_name": ["mv D F", "mkdir D"],
    "overwrite_from_renamed_directory": ["mv D F", "mv F/x.dwg a.dwg"],
    "deleted_save": [f"head -c {SAVE_SIZE} /dev/urandom > D/new.dwg", "rm -r D"],
}


def sync_devices(*devices) -> None:
    for state in ("acknowledged", "synced"):
        assert all(device.wait_for_state(state, 90) for device in devices)


def read_tree(root: str) -> dict[str, bytes | None]:
    """Maps each file to its content, and each directory to None."""
    return {os.path.relpath(f"{parent}/{name}", root): read_file(f"{parent}/{name}")
            for parent, directories, files in os.walk(root) for name in directories + files}


harness.FLETTE_BINARY = os.environ["PROTOCOL_3_BINARY"]
with Cluster("lost-index-at-upgrade-revives-deleted-entries", 26400, server_count=10) as cluster:
    desktop, laptop = cluster.devices
    for case in STEPS_BY_CASE:
        for path in ("a.dwg", "D/x.dwg", "E/y.dwg"):
            desktop.write_file(f"{case}/{path}", f"{path} of {case}".encode())
    assert start_nodes(cluster.nodes)
    sync_devices(desktop, laptop)
    run_command("pause", "--home", laptop.home).check_returncode()
    for step_index in range(3):
        for case, steps in STEPS_BY_CASE.items():
            if step_index < len(steps):
                subprocess.run(steps[step_index], shell=True, cwd=f"{laptop.root}/{case}", check=True)
        time.sleep(6)
    expected_trees = {case: read_tree(f"{laptop.root}/{case}") for case in STEPS_BY_CASE}

    for node in reversed(cluster.nodes):
        node.stop_daemon(signal.SIGTERM)
    if not IS_CONTROL:
        shutil.rmtree(f"{laptop.home}/state")
    harness.FLETTE_BINARY = NEW_BINARY
    assert start_nodes(cluster.nodes)
    run_command("resume", "--home", laptop.home).check_returncode()
    for _ in range(2):
        time.sleep(4)
        sync_devices(laptop, desktop)
    log_message(laptop.get_status())

    violations: list[str] = []
    for case, expected_tree in expected_trees.items():
        for device in cluster.devices:
            tree = read_tree(f"{device.root}/{case}")
            if tree != expected_tree:
                violations.append(f"{case}: {device.name} has {tree}; expected {expected_tree}")
    if all(version.get("size") != SAVE_SIZE for version in desktop.call_api("history", folder="a", path="deleted_save", limit=100)["versions"]):
        violations.append("deleted_save: the history lacks the offline save of D/new.dwg")
    exit_with_result(violations)
