"""Each offline save that release 0.1.0 has spooled must be in the history after the upgrade."""
import harness
from harness import *

NEW_BINARY = os.environ["FLETTE_BINARY"]
SIZES = list(range(1, 7))

harness.FLETTE_BINARY = os.environ["RELEASED_BINARY"]
with Cluster("queued-saves-before-upgrade", 19000, server_count=10, device_count=1) as cluster:
    [laptop] = cluster.devices
    laptop.write_file("edited.dwg", b"x" * 100)
    assert start_nodes(cluster.nodes) and laptop.wait_for_state("synced", 120)
    laptop.call_api("pause", "POST")
    for size in SIZES:
        for name in ("edited.dwg", "new.dwg"):
            laptop.write_file(name, b"x" * size)
        time.sleep(3)
    for node in cluster.nodes:
        node.stop_daemon(signal.SIGTERM)
    harness.FLETTE_BINARY = NEW_BINARY
    assert start_nodes(cluster.nodes)
    laptop.call_api("resume", "POST")
    assert laptop.wait_for_state("synced", 120)
    violations = []
    for name, expected_sizes in {"edited.dwg": SIZES + [100], "new.dwg": SIZES}.items():
        sizes = sorted(version["size"] for version in laptop.call_api("history", folder="a", path=name, limit=100)["versions"])
        if sizes != expected_sizes:
            violations.append(f"the history of {name} has the sizes {sizes}; expected {expected_sizes}")
exit_with_result(violations)
