"""A home that release 045537e3 cannot start, because a queued chain has a node twice, starts after the upgrade.

Promise: CO23, IN3 (an upgrade keeps queued changes), BR6 (queued uploads are never dropped).
Environment: PROTOCOL_4_BINARY is the launcher of 045537e3, and PROTOCOL_3_BINARY that of ccf68664.
Arguments:
  opposite  The laptop runs `mv Project Photos/` while it installs a colleague's `mv Photos Project/`.
  rename    The laptop runs `mv Photos Pictures/` while it installs a colleague's `mv Photos Pictures`.
  nesting   Under ccf68664, the paused laptop moves Photos into a new directory of that name. It is then upgraded to 045537e3.
The laptop is paused during its move, and queues a save below the moved directory and one beside it. Its daemon must exit
when it resumes. All nodes are then upgraded.
Expected: the daemon keeps running, and both devices have the same tree with every content.
"""
import os, signal, sys, time
import harness
from harness import Cluster, exit_with_result, list_files, run_command, start_nodes, wait_until

CASE_NAME = sys.argv[1]
NEW_BINARY = os.environ["FLETTE_BINARY"]
FILE_COUNT = 20


def require_condition(condition, description):
    if not condition:
        raise RuntimeError(f"setup failed: {description}")


def read_tree(device):
    return {path: device.read_file(path) for path in list_files(device.root)}


def rename_path(device, source_path, target_path):
    os.rename(f"{device.root}/{source_path}", f"{device.root}/{target_path}")


def upgrade_nodes(cluster, binary):
    for node in cluster.nodes:
        node.stop_daemon(signal.SIGTERM)
    harness.FLETTE_BINARY = binary
    require_condition(start_nodes(cluster.nodes), f"the nodes start with {binary}")


def move_during_install(desktop, laptop):
    """Returns the new path of the directory that the laptop has moved."""
    remote_path, source_path, target_path = {"opposite": ("Project/Photos", "Project", "Photos/Project"),
                                             "rename": ("Pictures", "Photos", "Pictures/Photos")}[CASE_NAME]
    # The delete of a large file is captured late, and the install waits for it with both names on the disk.
    os.unlink(f"{laptop.root}/Photos/video.mov")
    rename_path(desktop, "Photos", remote_path)
    require_condition(wait_until(lambda: os.path.isdir(f"{laptop.root}/{remote_path}"), 60, 0.01) is not None, "the move arrives")
    laptop.call_api("pause", "POST")
    time.sleep(1)
    rename_path(laptop, source_path, target_path)
    return target_path


def nest_directory(laptop):
    run_command("pause", "--home", laptop.home).check_returncode()
    rename_path(laptop, "Photos", "2026")
    time.sleep(4)
    os.mkdir(f"{laptop.root}/Photos")
    time.sleep(4)
    rename_path(laptop, "2026", "Photos/2026")
    return "Photos/2026"


def find_violations(cluster):
    desktop, laptop = cluster.devices
    desktop.write_file("Project/plan.dwg", b"plan")
    for index in range(FILE_COUNT):
        desktop.write_file(f"Photos/{index}.jpg", f"photo {index}".encode())
    expected_contents = {*read_tree(desktop).values(), b"notes", b"sketch"}
    if CASE_NAME != "nesting":
        desktop.write_file("Photos/video.mov", bytes(300_000_000))
    require_condition(start_nodes(cluster.nodes), "the nodes start")
    for state in ("acknowledged", "synced"):
        require_condition(all(device.wait_for_state(state, 120) for device in cluster.devices), f"the devices are {state}")
    moved_path = nest_directory(laptop) if CASE_NAME == "nesting" else move_during_install(desktop, laptop)
    time.sleep(4)
    laptop.write_file("notes.txt", b"notes")
    laptop.write_file(f"{moved_path}/sketch.dwg", b"sketch")
    time.sleep(4)
    expected_tree = read_tree(laptop)
    if CASE_NAME == "nesting":
        upgrade_nodes(cluster, os.environ["PROTOCOL_4_BINARY"])
    run_command("resume", "--home", laptop.home)
    wait_until(laptop.has_exited, 60)
    require_condition("same node twice" in laptop.read_log_tail(20_000), "045537e3 exits")

    upgrade_nodes(cluster, NEW_BINARY)
    laptop.call_api("resume", "POST")
    is_synced = all(device.wait_for_state(state, 60) for state in ("acknowledged", "synced") for device in (laptop, desktop))
    if laptop.has_exited() or not is_synced:
        return [f"the devices do not sync: {laptop.get_status()} {laptop.read_log_tail()}"]
    wait_until(lambda: read_tree(laptop) == read_tree(desktop), 60)
    tree = read_tree(desktop)
    violations = [] if read_tree(laptop) == tree else [f"the laptop has {read_tree(laptop)}; the desktop has {tree}"]
    if sorted(tree.values()) != sorted(expected_contents):
        violations.append(f"the desktop has {tree}; expected the contents {expected_contents}")
    if CASE_NAME == "nesting" and tree != expected_tree:
        violations.append(f"the desktop has {tree}; expected {expected_tree}")
    return violations


if __name__ == "__main__":
    harness.FLETTE_BINARY = os.environ["PROTOCOL_3_BINARY" if CASE_NAME == "nesting" else "PROTOCOL_4_BINARY"]
    with Cluster("crashed-home-upgrade", 19000, server_count=10) as cluster:
        violations = find_violations(cluster)
    exit_with_result(violations)
