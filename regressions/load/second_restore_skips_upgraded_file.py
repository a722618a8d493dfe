"""A deleted file that a restore brought back counts as the same file, also if release 0.1.0 saved its versions."""
import harness
from harness import *

IS_CONTROL = "control" in sys.argv[1:]
NEW_BINARY = os.environ["FLETTE_BINARY"]
if not IS_CONTROL:
    harness.FLETTE_BINARY = os.environ["RELEASED_BINARY"]

with Cluster("second-restore-after-upgrade", 16500, server_count=10, device_count=1) as cluster:
    (device,), save_millis = cluster.devices, []
    assert start_nodes(cluster.nodes)
    for content in (b"version 1", b"version 2"):
        device.write_file("Site/plan.dwg", content)
        assert device.wait_for_state("synced", 120)
        save_millis.append(int(time.time() * 1000))
        time.sleep(1)
    harness.FLETTE_BINARY = NEW_BINARY
    for node in cluster.nodes:
        node.stop_daemon(signal.SIGTERM)
    assert start_nodes(cluster.nodes) and device.wait_for_state("synced", 120)
    os.remove(f"{device.root}/Site/plan.dwg")
    for millis in save_millis:
        assert device.wait_for_state("synced", 120)
        result = run_command("restore", "a/Site", "--at", millis, "--home", device.home)
    content = device.read_file("Site/plan.dwg")
    exit_with_result([] if content == b"version 2" else
                     [f"the second restore exited with {result.returncode} and left {content}: {result.stdout}{result.stderr}"])
