"""A successful discard drops a rename that was queued before write access ended."""
from harness import *

is_control = "control" in sys.argv[1:]


def run_discard(cluster: Cluster, laptop: Device, desktop: Device) -> None:
    write_file(desktop.root / "Draft" / "plan.dwg", b"plan")
    cluster.wait_for_sync()
    laptop.run_command("pause")
    if not is_control:
        (laptop.root / "Draft").rename(laptop.root / "Final")
    time.sleep(4)
    cluster.run_command("admin", "share", "a", laptop.name, "--read-only", "--home", cluster.directory / "admin")
    laptop.run_command("resume")
    time.sleep(6)
    if is_control:
        (laptop.root / "Draft").rename(laptop.root / "Final")
    time.sleep(4)
    result = laptop.run_command("discard", "a", check=False)
    print(result.returncode, result.stdout, result.stderr, flush=True)
    check_equal("exit code of the wait", laptop.wait_for_state("synced", 20), 0)
    check_equal("queued changes", laptop.get_status()["queued_count"], 0)
    check_equal("files", read_tree(laptop.root), {"Draft/plan.dwg": b"plan"})


run_scenario(run_discard)
