"""Renames a tree of 100,000 files; the renaming device must be synced, and install a colleague's 300 files, within 60 s."""
from harness import *

counts = [int(argument) for argument in sys.argv[1:] if argument.isdigit()]
FILE_COUNT, NEW_FILE_COUNT, TIMEOUT, violations = counts[0] if counts else 100000, 300, 65, []
get_path = lambda index: f"frames/{index}.txt" if "flat" in sys.argv[1:] else f"frames/{index // 500}/{index}.txt"

with Cluster("rename-large-tree", 19700, server_count=10) as cluster:
    renamer, colleague = cluster.devices
    assert start_nodes(cluster.nodes)
    for index in range(FILE_COUNT):
        if index % 500 == 0:
            os.makedirs(os.path.dirname(f"{renamer.root}/{get_path(index)}"), exist_ok=True)
        with open(f"{renamer.root}/{get_path(index)}", "wb") as stream:
            stream.write(b"original %d" % index)
    assert renamer.wait_for_state("acknowledged", 120) and colleague.wait_for_state("synced", 120)
    time.sleep(3)
    if "control" not in sys.argv[1:]:
        os.rename(f"{renamer.root}/frames", f"{renamer.root}/frames-final")
    start_time = get_time()
    assert renamer.wait_for_state("acknowledged", 200) and colleague.wait_for_state("synced", 120)
    log_message(f"the colleague is synced after {get_time() - start_time:.0f} s; renamer:", renamer.get_status())
    for index in range(NEW_FILE_COUNT):
        colleague.write_file(f"photos/{index}.jpg", b"photo %d" % index)
    assert colleague.wait_for_state("acknowledged", 60)
    start_time = get_time()
    count_new_files = lambda: len(list_files(f"{renamer.root}/photos"))
    elapsed = wait_until(lambda: count_new_files() == NEW_FILE_COUNT, TIMEOUT, 1)
    if elapsed is None or elapsed > 60:
        violations.append(f"the renamer has {count_new_files()} of {NEW_FILE_COUNT} files {get_time() - start_time:.0f} s after their acknowledgement")
    if not renamer.wait_for_state("synced", max(5, TIMEOUT - (get_time() - start_time))):
        violations.append(f"the renamer is not synced after {get_time() - start_time:.0f} s: {renamer.get_status()}")
    log_message(f"elapsed={elapsed}", renamer.get_status())
    exit_with_result(violations + cluster.list_exited_nodes())
