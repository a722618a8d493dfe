"""A resolution removes a conflict copy with unchanged bytes, also if an ignore rule matches the copy's name."""
from harness import *

is_control = "control" in sys.argv[1:]


def run_resolution(cluster, first, second):
    write_file(first.root / ".fletteignore", b"*.bak\n" if is_control else b"*.conflict-*\n")
    write_file(first.root / "plan.txt", b"base")
    cluster.wait_for_sync()
    second.run_command("pause")
    for device in cluster.devices:
        write_file(device.root / "plan.txt", device.name.encode())
    second.run_command("resume")
    cluster.wait_for_sync()
    next(second.root.glob("plan.conflict-*")).touch()
    cluster.wait_for_sync()
    first.run_command("resolve", "a/plan.txt", "--keep", "plan.txt")
    cluster.wait_for_sync()
    wait_until(lambda: not list(second.root.glob("plan.conflict-*")), 30)
    check_equal("tree", read_tree(second.root), read_tree(first.root))
    check_equal("blocked paths", second.get_status()["blocked"], [])


run_scenario(run_resolution)
