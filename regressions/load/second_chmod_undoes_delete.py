"""An offline delete must win against any number of concurrent permission changes."""
from harness import *

is_control, violations = "control" in sys.argv[1:], []
with Cluster("second-chmod-undoes-delete", 16000, server_count=10, device_count=2) as cluster:
    desktop, laptop = cluster.devices
    assert start_nodes(cluster.nodes)
    desktop.write_file("plan.dwg", b"plan")
    assert all(device.wait_for_state("synced", 120) for device in (desktop, laptop))
    laptop.call_api("pause", "POST")
    os.unlink(f"{laptop.root}/plan.dwg")
    for mode in [0o444] if is_control else [0o444, 0o644]:
        os.chmod(f"{desktop.root}/plan.dwg", mode)
        time.sleep(3)
        assert desktop.wait_for_state("acknowledged", 120)
    laptop.call_api("resume", "POST")
    assert all(device.wait_for_state("synced", 120) for device in (laptop, desktop, laptop))
    violations += [f"{device.name} has the deleted plan.dwg" for device in cluster.devices if device.read_file("plan.dwg")]
    exit_with_result(violations + cluster.list_exited_nodes())
