"""A device whose disk another program saturates must exchange a single save within 60 s.

Usage: saturated_disk_misses_deadline.py [--control]. Needs root, bindfs, a loop device and e2fsprogs.

Promises: P5, a device lists a version within 60 s of its acknowledgement (docs/guarantees.md). P6, a device with its index and 10 servers
has its changes acknowledged within 60 s (docs/promise-checker.md).
Steps: the laptop's home is on an ext4 loop disk that writes 2 MiB/s. WRITER_COUNT processes keep it busy with synchronous writes of 1 MiB.
A colleague imports FILE_COUNT small files. Then each user saves one more.
Expected: within 60 s, the laptop's save is acknowledged, and it has the colleague's.
Got: they wait for the disk. The log has the duration of one plain write and fsync for comparison.
Control: no other process writes.
"""
import contextlib, os, signal, subprocess, sys, time
from harness import Cluster, exit_with_result, log_message, start_nodes, wait_until

IS_CONTROL: bool = "--control" in sys.argv[1:]
WRITER_COUNT: int = 0 if IS_CONTROL else 16
FILE_COUNT: int = 1_000
DEADLINE_SECONDS: int = 60
WRITER_PROGRAM: str = """import os, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_DSYNC)
while True: os.pwrite(descriptor, bytes(1 << 20), 0)"""


def run_program(*arguments: str) -> None:
    subprocess.run(arguments, check=True, stdout=subprocess.DEVNULL)


def unmount_directory(path: str) -> None:
    assert wait_until(lambda: subprocess.run(["umount", path], capture_output=True).returncode == 0, 120) is not None


def measure_fsync_seconds(path: str) -> float:
    start_time = time.monotonic()
    with open(path, "wb", buffering=0) as stream:
        stream.write(b"probe")
        os.fsync(stream.fileno())
    return time.monotonic() - start_time


with Cluster("saturated-disk-misses-deadline", 26000, server_count=10, device_count=2) as cluster, contextlib.ExitStack() as cleanup:
    colleague, laptop = cluster.devices
    backing_directory, limited_directory = f"{cluster.directory}/backing", f"{cluster.directory}/limited"
    os.mkdir(backing_directory)
    os.mkdir(limited_directory)
    run_program("mkfs.ext4", "-q", "-b", "4096", "-E", "lazy_itable_init=0,lazy_journal_init=0", "-d", laptop.home, f"{backing_directory}/disk.img", "2G")
    run_program("bindfs", "--write-rate=2M", backing_directory, limited_directory)
    cleanup.callback(unmount_directory, limited_directory)
    run_program("mount", "-o", "loop", f"{limited_directory}/disk.img", laptop.home)
    cleanup.callback(unmount_directory, laptop.home)
    cleanup.callback(laptop.stop_daemon)
    assert start_nodes(cluster.nodes)
    colleague.write_file("first", b"first")
    assert colleague.wait_for_state("acknowledged", 120) and laptop.wait_for_state("synced", 120)
    run_program("sync", "--file-system", laptop.home)
    for index in range(WRITER_COUNT):
        writer = subprocess.Popen([sys.executable, "-c", WRITER_PROGRAM, f"{laptop.home}/load-{index}"])
        cleanup.callback(writer.wait)
        cleanup.callback(writer.send_signal, signal.SIGKILL)
    time.sleep(5)
    log_message(f"one write and fsync takes {measure_fsync_seconds(f'{laptop.home}/probe'):.1f} s")

    for index in range(FILE_COUNT):
        colleague.write_file(f"import-{index // 20}/file-{index}", os.urandom(100))
    assert colleague.wait_for_state("acknowledged", 120)
    colleague.write_file("plan.dwg", b"plan")
    assert colleague.wait_for_state("acknowledged", 120)
    laptop.write_file("notes.txt", b"notes")
    start_time: float = time.monotonic()
    violations: list[str] = []
    if not laptop.wait_for_state("acknowledged", DEADLINE_SECONDS):
        violations.append(f"the laptop's save was not acknowledged within {DEADLINE_SECONDS} s")
    if wait_until(lambda: laptop.read_file("plan.dwg") == b"plan", max(1, start_time + DEADLINE_SECONDS - time.monotonic())) is None:
        violations.append(f"the laptop lacks the colleague's save of 4 bytes after {DEADLINE_SECONDS} s")
    log_message(f"after {time.monotonic() - start_time:.0f} s:", laptop.get_status())
    assert not cluster.list_exited_nodes()
    exit_with_result(violations)
