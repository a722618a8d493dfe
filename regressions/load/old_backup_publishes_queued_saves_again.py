"""A restored backup must not publish its queued saves again after they were published, replaced and collected."""
from harness import *

IS_CONTROL = "control" in sys.argv[1:]

with Cluster("old-backup-queued-saves", 16700, server_count=10, retention="30d" if IS_CONTROL else "10s") as cluster:
    (laptop, desktop), backup = cluster.devices, f"{cluster.directory}/backup"

    def wait_for_sync():
        for state in ("acknowledged", "synced"):
            assert all(device.wait_for_state(state, 120) for device in cluster.devices)

    assert start_nodes(cluster.nodes)
    for name in ("plan.dwg", "obsolete.dwg"):
        laptop.write_file(name, f"{name} version 1".encode())
    wait_for_sync()
    laptop.call_api("pause", "POST")
    for name in ("plan.dwg", "obsolete.dwg"):
        laptop.write_file(name, f"{name} version 2".encode())
    time.sleep(4)
    laptop.stop_daemon(signal.SIGTERM)
    os.mkdir(backup)
    subprocess.run(["cp", "-a", f"{laptop.home}/folders", f"{laptop.home}/state", backup], check=True)
    assert start_nodes([laptop])
    laptop.call_api("resume", "POST")
    wait_for_sync()

    desktop.write_file("plan.dwg", b"version 3")
    os.remove(f"{desktop.root}/obsolete.dwg")
    for index in range(30):
        desktop.write_file("notes.txt", b"note %d" % index)
        time.sleep(1)
    wait_for_sync()
    laptop.stop_daemon(signal.SIGTERM)
    for name in ("folders", "state"):
        shutil.rmtree(f"{laptop.home}/{name}")
        subprocess.run(["cp", "-a", f"{backup}/{name}", laptop.home], check=True)
    assert start_nodes([laptop])
    laptop.call_api("resume", "POST")
    for _ in range(2):
        assert laptop.wait_for_state("synced", 120) if IS_CONTROL else (
            not laptop.wait_for_state("synced", 120) and "withheld" in laptop.last_wait_error)
        time.sleep(5)
    assert desktop.wait_for_state("synced", 120)
    expected = {"plan.dwg": b"version 3", "notes.txt": b"note 29"}
    tree = {path: desktop.read_file(path) for path in list_files(desktop.root)}
    exit_with_result([] if tree == expected else [f"{desktop.name} has {tree}; expected {expected}"])
