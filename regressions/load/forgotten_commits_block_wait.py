"""One stopped server of 14 must not block a device whose index was rebuilt while all servers were up.

Usage: forgotten_commits_block_wait.py [--control]

Promises: a save is acknowledged once 10 servers have it (docs/guarantees.md), and `milestone create` succeeds while a usual holder
is down (docs/milestones.md).
Steps: a laptop saves a file after the first checkpoint, and a wait succeeds. It loses its index and journal, and rebuilds them from the
complete grid. After 20 idle seconds one holder of that file stops. The
laptop saves another file, which a colleague receives.
Expected: `wait --until acknowledged`, `milestone create` and `undo` succeed on the laptop.
Got: none has ended after 45 s. They wait for `repair_after`, by default an hour.
Control: a wait runs before the server stops.
"""
import shutil, signal, subprocess, sys, time
from concurrent.futures import ThreadPoolExecutor
from harness import Cluster, exit_with_result, log_message, run_command, start_nodes, wait_until

IS_CONTROL: bool = "--control" in sys.argv[1:]
TIMEOUT_SECONDS: int = 45

with Cluster("forgotten-commits-block-wait", 16200, server_count=14) as cluster:
    laptop, colleague = cluster.devices

    def find_failure(arguments: tuple[str, ...]) -> str | None:
        try:
            result = run_command(*arguments, "--home", laptop.home, timeout=TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            return f"{arguments[0]} has not ended after {TIMEOUT_SECONDS} s"
        return f"{arguments[0]} has exit code {result.returncode}: {result.stderr}" if result.returncode else None

    assert start_nodes(cluster.servers + [laptop])
    laptop.write_file("old.dwg", b"first")
    # The next checkpoint is due after 1/8 of the retention.
    assert wait_until(lambda: "wrote a checkpoint" in laptop.read_log_tail(), 240) is not None
    laptop.write_file("old.dwg", b"second")
    assert laptop.wait_for_state("acknowledged", 120)
    holder = cluster.servers[laptop.list_holders("old.dwg")[0]]
    laptop.stop_daemon(signal.SIGTERM)
    shutil.rmtree(f"{laptop.home}/state")
    subprocess.run(["rm", "-r", f"{laptop.root}/.flette/journal-v1"], check=True)
    assert start_nodes(cluster.devices)
    colleague.write_file("marker.dwg", b"marker")
    assert wait_until(lambda: laptop.read_file("marker.dwg") == b"marker", 120) is not None
    time.sleep(20)
    assert not IS_CONTROL or laptop.wait_for_state("acknowledged", 60)

    holder.stop_daemon(signal.SIGTERM)
    laptop.write_file("new.dwg", b"new")
    assert wait_until(lambda: colleague.read_file("new.dwg") == b"new", 120) is not None
    with ThreadPoolExecutor() as executor:
        failures = list(executor.map(find_failure, [
            ("wait", "--until", "acknowledged"), ("milestone", "create", laptop.root, "issued", "--keep", "1y"),
            ("undo", laptop.root, "--device", colleague.name, "--since", "1h")]))
    log_message(laptop.get_status())
    exit_with_result([failure for failure in failures if failure])
