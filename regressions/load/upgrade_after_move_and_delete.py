"""A device that moved a file into a subdirectory and deleted that tree, offline, must publish the delete after an upgrade."""
import harness
from harness import *

NEW_BINARY = os.environ["FLETTE_BINARY"]

harness.FLETTE_BINARY = os.environ["RELEASED_BINARY"]
with Cluster("upgrade-after-move-and-delete", 19000, server_count=10, device_count=2) as cluster:
    office, laptop = cluster.devices
    for path in ("Project/Draft/plan.txt", "Project/Draft/Old/site.txt", "Project/notes.txt"):
        office.write_file(path, path.encode())
    assert start_nodes(cluster.nodes) and all(device.wait_for_state("synced", 120) for device in cluster.devices)
    laptop.call_api("pause", "POST")
    for command in ("mv Draft/plan.txt Draft/Old/moved.txt", "rm -r Draft"):
        subprocess.run(command.split(), check=True, cwd=f"{laptop.root}/Project")
        time.sleep(3.5)
    for node in reversed(cluster.nodes):
        node.stop_daemon(signal.SIGTERM)
    harness.FLETTE_BINARY = NEW_BINARY
    assert start_nodes(cluster.nodes)
    laptop.call_api("resume", "POST")
    violations = [f"{device.name} is not synced" for device in (laptop, office) if not device.wait_for_state("synced", 60)]
    violations += [f"{name} exited with {exit_code}" for name, exit_code in cluster.list_exited_nodes()]
    if list_files(office.root) != ["Project/notes.txt"]:
        violations.append(f"{office.name} has {list_files(office.root)}; expected only Project/notes.txt")
exit_with_result(violations)
