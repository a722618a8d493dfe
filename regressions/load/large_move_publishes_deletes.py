"""Moves FILE_COUNT files into other directories while a colleague edits some; each edit must be at the new path."""
from harness import *

is_control = "control" in sys.argv[1:]
mode = "online" if "online" in sys.argv[1:] else "stopped"
counts = [int(argument) for argument in sys.argv[1:] if argument.isdigit()]
FILE_COUNT = 2000 if is_control else counts[0] if counts else 133000
EDIT_INTERVAL, violations = FILE_COUNT // 100 + 1, []
get_old_path = lambda index: f"project/{index // 500}/{index}.txt"
get_new_path = lambda index: f"sorted/{index % 100}/{index}.txt"

with Cluster("large-move", 19100, server_count=10) as cluster:
    mover, editor = cluster.devices
    assert start_nodes(cluster.nodes)
    for index in range(FILE_COUNT):
        if index % 500 == 0:
            os.makedirs(os.path.dirname(f"{mover.root}/{get_old_path(index)}"))
        with open(f"{mover.root}/{get_old_path(index)}", "wb") as stream:
            stream.write(b"original %d" % index)
    assert mover.wait_for_state("acknowledged", 120) and editor.wait_for_state("synced", 120)
    time.sleep(3)
    if mode == "stopped":
        mover.stop_daemon(signal.SIGTERM)
    else:
        run_command("pause", "--home", editor.home).check_returncode()
    edited_indexes = range(0, FILE_COUNT, EDIT_INTERVAL)
    for index in edited_indexes:
        editor.write_file(get_old_path(index), b"edit %d" % index)
    assert mode == "online" or editor.wait_for_state("acknowledged", 60)
    for index in range(100):
        os.makedirs(f"{mover.root}/sorted/{index}")
    for index in range(FILE_COUNT):
        os.rename(f"{mover.root}/{get_old_path(index)}", f"{mover.root}/{get_new_path(index)}")
    assert mode == "online" or start_nodes([mover])
    start_time, min_file_count = get_time(), FILE_COUNT
    while not mover.wait_for_state("acknowledged", 1):
        assert get_time() - start_time < 300, mover.get_status()
        min_file_count = min(min_file_count, editor.get_status().get("file_count", FILE_COUNT))
    log_message(f"acknowledged after {get_time() - start_time:.0f} s; min_file_count={min_file_count} of {FILE_COUNT}")
    if mode == "online":
        run_command("resume", "--home", editor.home).check_returncode()
    assert all(device.wait_for_state("synced", 100) for device in (editor, mover, editor))
    if min_file_count < FILE_COUNT:
        violations.append(f"the editor listed only {min_file_count} of {FILE_COUNT} files, although no user deleted one")
    for device in cluster.devices:
        list_stale_indexes = lambda: [index for index in edited_indexes if device.read_file(get_new_path(index)) != b"edit %d" % index]
        # A follow-up move may take 20 s.
        wait_until(lambda: not list_stale_indexes(), 25 if device is mover else 2)
        stale_indexes = list_stale_indexes()
        if stale_indexes:
            index = stale_indexes[0]
            violations.append(f"{device.name}: {len(stale_indexes)} of {len(edited_indexes)} edits are not at the new path; "
                              f"{get_new_path(index)}={device.read_file(get_new_path(index))}, "
                              f"{get_old_path(index)}={device.read_file(get_old_path(index))}, "
                              f"conflict_count={device.get_status().get('conflict_count', 0)}")
    log_message("mass deletes:", editor.call_api("mass-deletes"))
    exit_with_result(violations + cluster.list_exited_nodes())
