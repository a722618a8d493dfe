"""A queue of a million operations that 045537e3 has stored must be published with the default heap.

Promise: BR6, CO23, IN3.
Environment: PROTOCOL_4_BINARY is the launcher of 045537e3.
Steps: under that release, with a heap of 4 GiB, a paused laptop renames a directory of 250,000 files 4 times, and saves one note
after each rename. All nodes are upgraded in place, with the default heap. The laptop resumes.
Expected: its daemon keeps running, and the colleague gets the last name and the notes.
Control: the laptop renames the directory once.
"""
import harness
from harness import *

FILE_COUNT, DIRECTORY_SIZE = 250000, 500
NAMES = ["Draft", "Review"] if "control" in sys.argv[1:] else ["Draft", "Review", "Tender", "Contract", "Final"]
get_path = lambda index: f"Site survey {index // DIRECTORY_SIZE:03}/Point cloud tile {index:06} - north facade.txt"

harness.FLETTE_BINARY = os.environ["PROTOCOL_4_BINARY"]
with Cluster("million-operations", 16400, server_count=10) as cluster:
    laptop, colleague = cluster.devices
    default_options, laptop.java_options = laptop.java_options, "-Xmx4g"
    assert start_nodes(cluster.servers + [laptop])
    laptop.java_options = default_options
    for index in range(FILE_COUNT):
        laptop.write_file(f"Draft/{get_path(index)}", b"original %d" % index)
    assert wait_until(lambda: laptop.wait_for_state("acknowledged", 20), 600) is not None, laptop.get_status()
    run_command("pause", "--home", laptop.home).check_returncode()
    for note_number, (source, target) in enumerate(zip(NAMES, NAMES[1:]), 1):
        os.rename(f"{laptop.root}/{source}", f"{laptop.root}/{target}")
        time.sleep(3)
        laptop.write_file(f"{target}/note{note_number}.txt", b"note")
        assert wait_until(laptop.is_idle, 300) is not None, laptop.get_status()
        log_message(f"renamed {source} to {target}", laptop.get_status())

    for node in cluster.nodes:
        node.stop_daemon()
    harness.FLETTE_BINARY = os.environ["FLETTE_BINARY"]
    assert start_nodes(cluster.servers)
    if start_nodes([laptop]):
        log_message("upgraded", laptop.get_resource_usage())
        laptop.call_api("resume", method="POST", timeout=300)
    wait_until(lambda: laptop.has_exited() or laptop.wait_for_state("acknowledged", 10), 1200)
    violations = []
    if laptop.has_exited():
        violations.append(f"the laptop exited with {laptop.process.returncode}: {laptop.read_log_tail(200)}")
    elif not laptop.wait_for_state("acknowledged", 10):
        violations.append(f"the queue is not acknowledged: {laptop.get_status()}")
    else:
        log_message("acknowledged")
        assert start_nodes([colleague])
        assert wait_until(lambda: colleague.wait_for_state("synced", 20), 900) is not None, colleague.get_status()
        if sorted(list_files(colleague.root)) != sorted(list_files(laptop.root)):
            violations.append(f"the trees differ: {os.listdir(colleague.root)}, {os.listdir(laptop.root)}")
    exit_with_result(violations)
