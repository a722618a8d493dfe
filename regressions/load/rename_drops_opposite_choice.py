"""Opposite choices between two concurrently created files must conflict again, also if one user then renames the directory."""
from harness import *

is_control, violations = "control" in sys.argv[1:], []
with Cluster("rename-drops-opposite-choice", 16000, server_count=10, device_count=2) as cluster:
    desktop, laptop = cluster.devices

    def sync_devices():
        laptop.call_api("resume", "POST")
        assert all(device.wait_for_state("synced", 120) for device in (desktop, laptop, desktop, laptop))

    assert start_nodes(cluster.nodes)
    os.makedirs(f"{desktop.root}/Draft")
    sync_devices()
    laptop.call_api("pause", "POST")
    for device in cluster.devices:
        device.write_file("Draft/minutes.txt", f"minutes of {device.name}".encode())
    time.sleep(2)
    sync_devices()

    laptop.call_api("pause", "POST")
    for device in cluster.devices:
        (copy_path,) = [path for path in list_files(device.root) if ".conflict-" in path]
        os.unlink(f"{device.root}/{copy_path}")
    time.sleep(3)
    assert desktop.wait_for_state("acknowledged", 120)
    if not is_control:
        os.rename(f"{desktop.root}/Draft", f"{desktop.root}/Final")
        assert desktop.wait_for_state("acknowledged", 120)
    sync_devices()
    time.sleep(17)
    sync_devices()
    expected = [b"minutes of d000", b"minutes of d001"]
    for device in cluster.devices:
        contents = sorted(device.read_file(path) for path in list_files(device.root))
        if contents != expected:
            violations.append(f"{device.name} has {contents}; expected {expected}")
    exit_with_result(violations + cluster.list_exited_nodes())
