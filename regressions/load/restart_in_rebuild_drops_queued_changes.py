"""A restart during the rebuild of a lost index must keep the queued renames and deletes."""
from harness import *

IS_CONTROL = "control" in sys.argv[1:]

with Cluster("restart-in-rebuild", 16400, server_count=10) as cluster:
    laptop, desktop = cluster.devices

    def wait_for_sync():
        for state in ("acknowledged", "synced"):
            assert all(device.wait_for_state(state, 120) for device in cluster.devices)

    assert start_nodes(cluster.nodes)
    for name in ("Site/plan.dwg", "Site/draft.dwg", "Hall/plan.dwg", "Hall/draft.dwg"):
        laptop.write_file(name, name.encode())
    wait_for_sync()
    time.sleep(3)
    for server in cluster.servers:
        server.stop_daemon(signal.SIGTERM)
    os.remove(f"{laptop.root}/Site/plan.dwg")
    os.rename(f"{laptop.root}/Hall/draft.dwg", f"{laptop.root}/Hall/plan.dwg")
    time.sleep(5)
    os.rename(f"{laptop.root}/Site/draft.dwg", f"{laptop.root}/Site/plan.dwg")
    laptop.write_file("Hall/draft.dwg", b"second draft")
    time.sleep(5)

    laptop.stop_daemon(signal.SIGTERM)
    shutil.rmtree(f"{laptop.home}/state")
    assert start_nodes([laptop])
    time.sleep(10)
    if not IS_CONTROL:
        laptop.stop_daemon(signal.SIGTERM)
        assert start_nodes([laptop])
    assert start_nodes(cluster.servers)
    wait_for_sync()
    time.sleep(5)
    wait_for_sync()
    expected = {"Site/plan.dwg": b"Site/draft.dwg", "Hall/plan.dwg": b"Hall/draft.dwg", "Hall/draft.dwg": b"second draft"}
    trees = {device.name: {path: device.read_file(path) for path in list_files(device.root)} for device in cluster.devices}
    exit_with_result([f"{name} has {tree}; expected {expected}" for name, tree in trees.items() if tree != expected])
