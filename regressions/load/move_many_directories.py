"""Moves 10,000 directories of 5 files into an archive while a colleague edits some; each edit must follow its file."""
from harness import *

DIRECTORY_COUNT, FILES_PER_DIRECTORY, violations = 500 if "control" in sys.argv[1:] else 10000, 5, []
FILE_COUNT = DIRECTORY_COUNT * FILES_PER_DIRECTORY

with Cluster("move-many-directories", 19900, server_count=10) as cluster:
    mover, editor = cluster.devices
    assert start_nodes(cluster.nodes)
    os.makedirs(f"{mover.root}/archive")
    for index in range(DIRECTORY_COUNT):
        os.makedirs(f"{mover.root}/project/{index}")
        for number in range(FILES_PER_DIRECTORY):
            with open(f"{mover.root}/project/{index}/{number}.txt", "wb") as stream:
                stream.write(b"original %d %d" % (index, number))
    assert mover.wait_for_state("acknowledged", 120) and editor.wait_for_state("synced", 120)
    time.sleep(3)
    run_command("pause", "--home", editor.home).check_returncode()
    edited_indexes = range(0, DIRECTORY_COUNT, DIRECTORY_COUNT // 40)
    for index in edited_indexes:
        editor.write_file(f"project/{index}/0.txt", b"edit %d" % index)
    for index in range(DIRECTORY_COUNT):
        os.rename(f"{mover.root}/project/{index}", f"{mover.root}/archive/{index}")
    start_time = get_time()
    if not mover.wait_for_state("acknowledged", 75):
        exit_with_result([f"the moves are not acknowledged after 75 s: {mover.get_status()}"])
    log_message(f"acknowledged after {get_time() - start_time:.0f} s", mover.call_api("mass-deletes"))
    run_command("resume", "--home", editor.home).check_returncode()
    assert all(device.wait_for_state("synced", 100) for device in (editor, mover, editor))
    expected = {f"archive/{index}/{number}.txt": b"edit %d" % index if number == 0 and index in edited_indexes
                else b"original %d %d" % (index, number) for index in range(DIRECTORY_COUNT) for number in range(FILES_PER_DIRECTORY)}
    for device in cluster.devices:
        list_differences = lambda: sorted({(path, device.read_file(path)) for path in list_files(device.root)} ^ set(expected.items()))
        # A follow-up move may take 20 s.
        if wait_until(lambda: not list_differences(), 25 if device is mover else 1) is None:
            violations.append(f"{device.name}: {len(list_differences())} differences, such as {list_differences()[:3]}")
    exit_with_result(violations + cluster.list_exited_nodes())
