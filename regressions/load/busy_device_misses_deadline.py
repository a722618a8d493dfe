"""A busy device that returns to a backlog must have its own changes acknowledged within 60 s.

Usage: busy_device_misses_deadline.py [--control]

Promise: P6, a device with its index and 10 servers has its changes acknowledged within 60 s (docs/promise-checker.md).
Steps: while the laptop is stopped, both devices save the same FILE_COUNT small files. The laptop starts on one core, which it shares
with a busy loop.
Expected: its saves are acknowledged within 60 s of its "ready".
Got: they take minutes.
Control: the laptop has all cores, and there is no busy loop.
"""
import os, signal, subprocess, sys, time
from harness import Cluster, exit_with_result, log_message, start_nodes

IS_CONTROL: bool = "--control" in sys.argv[1:]
FILE_COUNT: int = 20_000
DEADLINE_SECONDS: int = 60


def write_files(device) -> None:
    for index in range(FILE_COUNT):
        device.write_file(f"project-{index // 100}/file-{index}", f"{device.name} {index}".encode())


with Cluster("busy-device-misses-deadline", 26000, server_count=10, device_count=2) as cluster:
    colleague, laptop = cluster.devices
    assert start_nodes(cluster.nodes)
    colleague.write_file("first", b"first")
    assert colleague.wait_for_state("acknowledged", 120) and laptop.wait_for_state("synced", 120)
    laptop.stop_daemon(signal.SIGTERM)
    write_files(colleague)
    assert colleague.wait_for_state("acknowledged", 400)
    colleague.stop_daemon(signal.SIGTERM)
    write_files(laptop)

    all_cores, busy_loop = os.sched_getaffinity(0), None
    try:
        if not IS_CONTROL:
            os.sched_setaffinity(0, {max(all_cores)})
            busy_loop = subprocess.Popen([sys.executable, "-c", "while True: pass"])
        laptop.start_daemon()
        os.sched_setaffinity(0, all_cores)
        assert laptop.wait_until_ready()
        start_time: float = time.monotonic()
        is_acknowledged: bool = laptop.wait_for_state("acknowledged", DEADLINE_SECONDS)
        log_message(f"after {time.monotonic() - start_time:.0f} s:", laptop.get_status())
    finally:
        if busy_loop:
            busy_loop.kill()
            busy_loop.wait()
    assert is_acknowledged or laptop.wait_for_state("acknowledged", 300), "the saves were never acknowledged"
    log_message(f"acknowledged after {time.monotonic() - start_time:.0f} s")
    exit_with_result([] if is_acknowledged else [f"{FILE_COUNT} saves were not acknowledged within {DEADLINE_SECONDS} s"])
