"""A renamed directory must survive a concurrent delete with all its files, including those whose permissions had changed."""
from harness import *

is_control, violations = "control" in sys.argv[1:], []
with Cluster("chmod-removes-rename-protection", 16000, server_count=10, device_count=2) as cluster:
    (desktop, laptop), names = cluster.devices, ["plan.dwg", "section.dwg"]

    def sync_devices():
        assert all(device.wait_for_state("synced", 120) for device in (desktop, laptop, desktop, laptop))

    assert start_nodes(cluster.nodes)
    for name in names:
        desktop.write_file(f"Draft/{name}", name.encode())
    sync_devices()
    laptop.call_api("pause", "POST")
    shutil.rmtree(f"{laptop.root}/Draft")
    for name in [] if is_control else names:
        os.chmod(f"{desktop.root}/Draft/{name}", 0o444)
    time.sleep(3)
    assert desktop.wait_for_state("acknowledged", 120)
    os.rename(f"{desktop.root}/Draft", f"{desktop.root}/Issued")
    assert desktop.wait_for_state("acknowledged", 120)
    laptop.call_api("resume", "POST")
    sync_devices()
    # Another device publishes a deleted, renamed file again after 10 to 15 s.
    time.sleep(20)
    sync_devices()
    expected = [f"Issued/{name}" for name in names]
    for device in cluster.devices:
        if sorted(list_files(device.root)) != expected:
            violations.append(f"{device.name} has {sorted(list_files(device.root))}; expected {expected}")
    exit_with_result(violations + cluster.list_exited_nodes())
