"""New modification times of files that many devices have created with equal bytes are published, and stop no daemon."""
from harness import *

# The control has 8 equal versions of each file, instead of 9.
DEVICE_COUNT, FILE_COUNT, violations = 8 if "control" in sys.argv[1:] else 9, 1500, []
with Cluster("touch-of-equal-versions", 17100, server_count=10, device_count=DEVICE_COUNT) as cluster:
    laptop = cluster.devices[0]
    assert start_nodes(cluster.nodes) and all(device.wait_for_state("synced", 120) for device in cluster.devices)
    # Every device unpacks the same library while it is offline.
    for device in cluster.devices:
        device.call_api("pause", "POST")
        for index in range(FILE_COUNT):
            device.write_file(f"Library/part-{index}.rfa", b"part %d" % index)
    time.sleep(3)
    for device in cluster.devices:
        device.call_api("resume", "POST")
    for state in ("acknowledged", "synced"):
        assert all(device.wait_for_state(state, 180) for device in cluster.devices)
    for device in cluster.devices[1:]:
        device.stop_daemon(signal.SIGTERM)

    laptop.stop_daemon(signal.SIGTERM)
    for index in range(FILE_COUNT):
        os.utime(f"{laptop.root}/Library/part-{index}.rfa")
    for start_index in range(3):
        laptop.start_daemon()
        laptop.wait_until_ready()
        wait_until(lambda: laptop.has_exited() or laptop.wait_for_state("acknowledged", 5), 120)
        if not laptop.has_exited():
            break
        causes = re.findall(r"Caused by: .*", laptop.read_log_tail(2500))
        violations.append(f"the daemon exited after start {start_index + 1}: {causes[-1:]}")
    assert violations or laptop.wait_for_state("acknowledged", 60)
    exit_with_result(violations)
