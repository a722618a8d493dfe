"""A queued rename that is recovered after a lost index must not publish a version that was replaced and collected meanwhile."""
from harness import *

IS_CONTROL = "control" in sys.argv[1:]

with Cluster("lost-index-collected-version", 16600, server_count=10, retention="10s") as cluster:
    laptop, desktop = cluster.devices

    def wait_for_sync():
        for state in ("acknowledged", "synced"):
            assert all(device.wait_for_state(state, 120) for device in cluster.devices)

    assert start_nodes(cluster.nodes)
    laptop.write_file("Draft/plan.dwg", b"version 1")
    wait_for_sync()
    time.sleep(3)
    laptop.call_api("pause", "POST")
    os.rename(f"{laptop.root}/Draft", f"{laptop.root}/Final")
    time.sleep(5)
    laptop.stop_daemon(signal.SIGTERM)
    desktop.write_file("Draft/plan.dwg", b"version 2")
    for index in range(35):
        desktop.write_file("notes.txt", b"note %d" % index)
        time.sleep(1)
    if not IS_CONTROL:
        shutil.rmtree(f"{laptop.home}/state")
    assert start_nodes([laptop])
    laptop.call_api("resume", "POST")
    wait_for_sync()
    time.sleep(5)
    wait_for_sync()
    expected = {"Final/plan.dwg": b"version 2", "notes.txt": b"note 34"}
    trees = {device.name: {path: device.read_file(path) for path in list_files(device.root)} for device in cluster.devices}
    exit_with_result([f"{name} has {tree}; expected {expected}" for name, tree in trees.items() if tree != expected])
