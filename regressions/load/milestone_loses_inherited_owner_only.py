"""A milestone of a directory must keep the owner-only mode that one of its files has on every device.

Usage: milestone_loses_inherited_owner_only.py [--control]

Promises: a `chmod 600` also applies to a concurrent edit (docs/working-copy.md), and a milestone keeps the state of a directory
(docs/milestones.md).
Steps: d000 runs `chmod 600 Work/salaries.txt`. Meanwhile d001, which is paused, edits that file and renames it to Issued/salaries.csv.
After the sync, Issued/salaries.csv has mode 0600 on both devices. d000 creates a milestone of Issued, and restores it with `--output`.
It also runs `restore --at --output` for Issued. It then deletes the file, and restores it from the milestone into the folder.
Expected: mode 0600 in both outputs and on both devices.
Got: mode 0644 in both outputs, with exit code 0.
Control: the file starts as Issued/salaries.txt.
"""
import datetime, os, stat, sys, time
from harness import Cluster, exit_with_result, log_message, run_command, start_nodes

IS_CONTROL: bool = "--control" in sys.argv[1:]
SOURCE_PATH: str = "Issued/salaries.txt" if IS_CONTROL else "Work/salaries.txt"
TARGET_PATH: str = "Issued/salaries.csv"


def get_mode(path: str) -> int:
    return stat.S_IMODE(os.stat(path).st_mode)


os.umask(0o022)
with Cluster("milestone-loses-inherited-owner-only", 16200, server_count=10) as cluster:
    owner, editor = cluster.devices

    def wait_for_sync() -> None:
        for state in ("acknowledged", "synced"):
            assert all(device.wait_for_state(state, 120) for device in cluster.devices)

    def restore_path(path: str, *options: str) -> None:
        run_command("restore", f"a/{path}", *options, "--home", owner.home).check_returncode()

    assert start_nodes(cluster.nodes)
    owner.write_file(SOURCE_PATH, b"first")
    owner.write_file("Issued/plan.dwg", b"plan")
    wait_for_sync()
    run_command("pause", "--home", editor.home).check_returncode()
    os.chmod(f"{owner.root}/{SOURCE_PATH}", 0o600)
    assert owner.wait_for_state("acknowledged", 120)
    editor.write_file(SOURCE_PATH, b"second")
    time.sleep(3)
    os.rename(f"{editor.root}/{SOURCE_PATH}", f"{editor.root}/{TARGET_PATH}")
    time.sleep(4)
    run_command("resume", "--home", editor.home).check_returncode()
    wait_for_sync()
    time.sleep(3)
    wait_for_sync()
    assert all(get_mode(f"{device.root}/{TARGET_PATH}") == 0o600 for device in cluster.devices)

    restore_time: str = datetime.datetime.now(datetime.timezone.utc).isoformat(timespec="milliseconds")
    run_command("milestone", "create", "a/Issued", "Tender", "--keep", "10y", "--home", owner.home).check_returncode()
    restore_path("Issued", "--milestone", "Tender", "--output", f"{cluster.directory}/from-milestone")
    restore_path("Issued", "--at", restore_time, "--output", f"{cluster.directory}/from-history")
    os.remove(f"{owner.root}/{TARGET_PATH}")
    wait_for_sync()
    restore_path(TARGET_PATH, "--milestone", "Tender")
    wait_for_sync()

    restored_paths: list[str] = [f"{cluster.directory}/from-{source}/salaries.csv" for source in ("milestone", "history")]
    restored_paths += [f"{device.root}/{TARGET_PATH}" for device in cluster.devices]
    log_message("modes", [f"{get_mode(path):04o}" for path in restored_paths])
    exit_with_result([f"{path} has mode {get_mode(path):04o}; expected 0600" for path in restored_paths if get_mode(path) != 0o600])
