"""Two authors who each keep their own version still conflict if one of them also renames the file."""
from harness import *

is_control = "control" in sys.argv[1:]


def run_resolutions(cluster, laptop, desktop):
    write_file(laptop.root / "plan.dwg", b"base")
    cluster.wait_for_sync()
    laptop.run_command("pause")
    write_file(laptop.root / "plan.dwg", b"edit by laptop")
    write_file(desktop.root / "plan.dwg", b"edit by desktop")
    laptop.run_command("resume")
    cluster.wait_for_sync()

    laptop.run_command("pause")
    next(desktop.root.glob("plan.conflict-*")).unlink()
    (laptop.root / "plan.dwg").rename(laptop.root / "final.dwg")
    # The control deletes the copy after the daemon has applied the rename, which takes 1 s.
    time.sleep(10 if is_control else 0.5)
    next(laptop.root.glob("*.conflict-*")).unlink()
    desktop.run_command("wait", "--until", "acknowledged", "--timeout", 60)
    time.sleep(5)
    laptop.run_command("resume")
    cluster.wait_for_sync()
    time.sleep(20)
    cluster.wait_for_sync()
    for device in cluster.devices:
        tree = read_tree(device.root)
        print(device.name, tree)
        check_equal(f"contents on {device.name}", sorted(tree.values()), [b"edit by desktop", b"edit by laptop"])
        check_equal(f"conflict count on {device.name}", len(device.list_conflict_paths()), 1)


run_scenario(run_resolutions)
