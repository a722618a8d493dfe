"""A renamed directory must keep its files if a colleague concurrently replaces the directory at its old name."""
from harness import *

is_control, violations = "control" in sys.argv[1:], []
with Cluster("replaced-directory-empties-renamed-one", 16000, server_count=10, device_count=2) as cluster:
    desktop, laptop = cluster.devices

    def sync_devices():
        assert all(device.wait_for_state("synced", 120) for device in (desktop, laptop, desktop, laptop))

    assert start_nodes(cluster.nodes)
    for path in ("Survey/north.dwg", "Survey/south.dwg", "Plans/floor.dwg", "Delivery/revised.dwg"):
        desktop.write_file(path, path.encode())
    sync_devices()
    laptop.call_api("pause", "POST")
    for name in ("Survey", "Plans"):
        shutil.rmtree(f"{laptop.root}/{name}")
    # In the control the deletes settle before their names are used again.
    time.sleep(12 * is_control)
    laptop.write_file("Survey/east.dwg", b"new survey")
    os.rename(f"{laptop.root}/Delivery", f"{laptop.root}/Plans")
    for name in ("Survey", "Plans"):
        os.rename(f"{desktop.root}/{name}", f"{desktop.root}/2026 {name}")
    assert desktop.wait_for_state("acknowledged", 120)
    time.sleep(5)
    laptop.call_api("resume", "POST")
    sync_devices()
    time.sleep(20)
    sync_devices()
    expected = ["2026 Plans/floor.dwg", "2026 Survey/north.dwg", "2026 Survey/south.dwg", "Plans/revised.dwg", "Survey/east.dwg"]
    for device in cluster.devices:
        if sorted(list_files(device.root)) != expected:
            violations.append(f"{device.name} has {sorted(list_files(device.root))}; expected {expected}")
    exit_with_result(violations + cluster.list_exited_nodes())
