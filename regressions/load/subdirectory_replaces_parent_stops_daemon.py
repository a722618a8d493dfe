"""A subdirectory takes the name of its deleted parent. The daemon exits, and again after each start.

Control: the subdirectory gets another name.
"""
from harness import *

is_control, violations = "control" in sys.argv[1:], []
with Cluster("subdirectory-replaces-parent", 16000, server_count=10, device_count=2) as cluster:
    laptop, desktop = cluster.devices
    assert start_nodes(cluster.nodes)
    for path in ("Survey/readme.txt", "Survey/Survey/north.dwg"):
        laptop.write_file(path, path.encode())
    assert all(device.wait_for_state("synced", 120) for device in (laptop, desktop))
    laptop.call_api("pause", "POST")

    target_name = "Survey 2027" if is_control else "Survey"
    os.rename(f"{laptop.root}/Survey/Survey", f"{laptop.home}/outside")
    time.sleep(3)
    shutil.rmtree(f"{laptop.root}/Survey")
    time.sleep(8)
    os.rename(f"{laptop.home}/outside", f"{laptop.root}/{target_name}")
    time.sleep(5)
    laptop.write_file("later.txt", b"later save")

    for start_count in range(1, 5):
        laptop.call_api("resume", "POST")
        if wait_until(laptop.has_exited, 10) is None:
            break
        cause = re.findall(r"Caused by: (.*)\n.*\n\s*(.*)", laptop.read_log_tail(4000))[-1:]
        violations.append(f"run {start_count} of the daemon exited with {laptop.process.returncode}: {cause}")
        start_nodes([laptop])
    laptop.wait_for_state("acknowledged", 60)
    assert desktop.wait_for_state("synced", 60)
    expected, actual = [f"{target_name}/north.dwg", "later.txt"], sorted(list_files(desktop.root))
    if actual != expected:
        violations.append(f"{desktop.name} has {actual}; expected {expected}")
    exit_with_result(violations)
