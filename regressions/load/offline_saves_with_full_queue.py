"""Restarts an offline laptop that has a queued import of 133,000 files; each later save of a document must reach the log."""
from harness import *

FILE_COUNT, violations = 50000 if "control" in sys.argv[1:] else 133000, []
DOCUMENT_PATH, NEW_PATH = "site/2027/january/notes/plan.txt", "site/2027/january/notes/sketch.txt"

with Cluster("offline-saves-full-queue", 19500, server_count=10) as cluster:
    laptop, reader = cluster.devices
    assert start_nodes(cluster.servers + [laptop])
    laptop.write_file(DOCUMENT_PATH, b"0")
    assert laptop.wait_for_state("acknowledged", 60)
    run_command("pause", "--home", laptop.home).check_returncode()
    for index in range(FILE_COUNT):
        if index % 250 == 0:
            os.makedirs(f"{laptop.root}/project/{index // 250}")
        with open(f"{laptop.root}/project/{index // 250}/{index}.txt", "wb") as stream:
            stream.write(b"original %d" % index)
    has_queue = lambda: laptop.get_status().get("queued_count", 0) >= min(FILE_COUNT, 100000)
    assert wait_until(has_queue, 60) is not None
    laptop.stop_daemon(signal.SIGTERM)
    assert start_nodes([laptop]) and wait_until(has_queue, 60) is not None
    time.sleep(10)
    log_message(laptop.get_status())
    saved_sizes = [100, 200, 300]
    laptop.write_file(NEW_PATH, b"sketch")
    for size in saved_sizes:
        laptop.write_file(DOCUMENT_PATH, os.urandom(size))
        time.sleep(4)
    os.remove(f"{laptop.root}/{NEW_PATH}")
    time.sleep(3)
    run_command("resume", "--home", laptop.home).check_returncode()
    assert laptop.wait_for_state("acknowledged", 200)
    for path, expected_sizes in ((DOCUMENT_PATH, saved_sizes), (NEW_PATH, [6])):
        history = laptop.call_api("history", folder="a", path=path, limit=100, timeout=90)
        sizes = [version["size"] for version in history["versions"] if version["kind"] == "file"]
        log_message(path, "sizes in the history:", sizes)
        if set(expected_sizes) - set(sizes):
            violations.append(f"{path}: saved sizes {expected_sizes}, but the history has {sizes}")
    exit_with_result(violations + cluster.list_exited_nodes())
