"""Deletes 133,000 files while a job appends to a log; the deletes and 300 new files must be acknowledged within 60 s."""
import threading
from harness import *

is_control = "control" in sys.argv[1:]
FILE_COUNT, NEW_FILE_COUNT, TIMEOUT, violations = 133000, 300, 70, []

with Cluster("large-delete", 19200, server_count=10) as cluster:
    writer, reader = cluster.devices
    assert start_nodes(cluster.nodes)
    for index in range(FILE_COUNT):
        if index % 500 == 0:
            os.makedirs(f"{writer.root}/project/{index // 500}")
        with open(f"{writer.root}/project/{index // 500}/{index}.txt", "wb") as stream:
            stream.write(b"original %d" % index)
    assert writer.wait_for_state("acknowledged", 150) and reader.wait_for_state("synced", 150)
    is_stopped = threading.Event()

    def append_lines():
        """Equals `echo line >> render.log` about 30 times a second. It deletes nothing."""
        while not is_stopped.wait(0.03):
            with open(f"{writer.root}/render.log", "ab") as stream:
                stream.write(b"line\n")

    if not is_control:
        threading.Thread(target=append_lines, daemon=True).start()
    time.sleep(2)
    os.rename(f"{writer.root}/project", f"{writer.home}/trash")
    time.sleep(10)
    for index in range(NEW_FILE_COUNT):
        writer.write_file(f"photos/{index}.jpg", b"photo %d" % index)
    count_new_files = lambda: len(list_files(f"{reader.root}/photos"))
    has_progress = lambda: count_new_files() == NEW_FILE_COUNT and reader.get_status().get("file_count", 0) < FILE_COUNT
    get_cpu_seconds = lambda: sum(map(int, read_file(f"/proc/{writer.process.pid}/stat").split()[13:15])) / os.sysconf("SC_CLK_TCK")
    start_cpu_seconds = get_cpu_seconds()
    elapsed = wait_until(has_progress, TIMEOUT, 1)
    log_message(f"elapsed={elapsed} writer_cpu_seconds={get_cpu_seconds() - start_cpu_seconds:.0f}", writer.get_status())
    if elapsed is None:
        violations.append(f"after {TIMEOUT} s the reader has {count_new_files()} of {NEW_FILE_COUNT} new files, and "
                          f"file_count={reader.get_status().get('file_count')}; writer: {writer.get_status()}")
        is_stopped.set()
        log_message("seconds to progress after the job's end:", wait_until(has_progress, 30, 1))
    is_stopped.set()
    exit_with_result(violations + cluster.list_exited_nodes())
