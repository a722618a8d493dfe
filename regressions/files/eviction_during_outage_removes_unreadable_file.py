"""The cache must not evict a file whose servers the device cannot reach.

Promise: docs/on-demand.md: an offline device evicts nothing by itself; docs/architecture.md, I8: local bytes are
destroyed only when they are known to be on the grid; docs/recovery.md, Lost grid: devices hold plain copies.
Steps: a grid of 14 servers. The laptop has a cache of 5M with a file of 4 MB. All servers but 3 are killed, and none of
those 3 holds the file. The user saves another file of 4 MB, which stays queued.
Expected: the first file stays.
Got: it is evicted, and `flette open` cannot fetch it. If those servers are lost, so is the file.
Control: only 2 servers stay, so the device counts as offline.
"""
from harness import *

IS_CONTROL = sys.argv[1:] == ["control"]
SERVER_COUNT = 14
EVICTION_TIMEOUT_SECONDS = 135
run_command = Cluster.run_command


def run_with_server_count(cluster, *arguments, check=True):
    if arguments[:2] == ("cluster", "init"):
        index = arguments.index("--servers") + 1
        arguments = (*arguments[:index], SERVER_COUNT, *arguments[index + 1:])
    return run_command(cluster, *arguments, check=check)


def test_outage(cluster, laptop):
    laptop.run_command("folder", "on-demand", "a", "--cache", "5M")
    content = os.urandom(4_000_000)
    write_file(laptop.root / "plan.dwg", content)
    cluster.wait_for_sync()
    holders = laptop.list_versions("a/plan.dwg")[0]["servers"]
    survivors = [number for number in range(SERVER_COUNT) if number not in holders][:2 if IS_CONTROL else 3]
    for number in set(range(SERVER_COUNT)) - set(survivors):
        daemon = json.loads((cluster.directory / f"servers/s{number:03}/run/daemon.json").read_text())
        os.kill(daemon["process_id"], signal.SIGKILL)
    write_file(laptop.root / "section.dwg", os.urandom(4_000_000))
    if wait_until(lambda: not (laptop.root / "plan.dwg").exists(), EVICTION_TIMEOUT_SECONDS, 1):
        print("plan.dwg was evicted;", laptop.run_command("open", "a/plan.dwg", "--no-launch", check=False).stderr)
    check_equal("plan.dwg is on the laptop or can be fetched", read_file(laptop.root / "plan.dwg") == content, True)


Cluster.run_command = run_with_server_count
run_scenario(test_outage, device_count=1)
