"""A file that nobody deleted still exists after both authors rename or edit their conflict copy concurrently."""
from harness import *

is_control = "control" in sys.argv[1:]


def run_copy_changes(cluster, first, second):
    directories = ["rename", "edit"]
    for directory in directories:
        write_file(first.root / directory / "plan.dwg", b"base")
    cluster.wait_for_sync()
    second.run_command("pause")
    for device in cluster.devices:
        for directory in directories:
            write_file(device.root / directory / "plan.dwg", f"edit by {device.name}".encode())
    second.run_command("resume")
    cluster.wait_for_sync()

    second.run_command("pause")
    for device in [first] if is_control else cluster.devices:
        next((device.root / "rename").glob("plan.conflict-*")).rename(device.root / "rename" / f"discarded-by-{device.name}.dwg")
        write_file(next((device.root / "edit").glob("plan.conflict-*")), f"annotated by {device.name}".encode())
    first.run_command("wait", "--until", "acknowledged", "--timeout", 60)
    second.run_command("resume")
    cluster.wait_for_sync()
    time.sleep(20)
    cluster.wait_for_sync()
    for device in cluster.devices:
        print(device.name, read_tree(device.root), "conflicts:", device.list_conflict_paths())
        for directory in directories:
            check_equal(f"{device.name} has {directory}/plan.dwg", (device.root / directory / "plan.dwg").exists(), True)


run_scenario(run_copy_changes)
