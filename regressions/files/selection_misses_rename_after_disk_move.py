"""A selection follows a colleague's rename that happens while the working copy is being moved to another disk."""
from harness import *

is_control = "control" in sys.argv[1:]


def run_move(cluster, office, laptop):
    write_file(office.root / "Draft" / "plan.dwg", b"plan")
    write_file(office.root / "Other" / "site.dwg", b"site")
    cluster.wait_for_sync()
    laptop.run_command("folder", "selection", "add", "a", "--include", "Draft")
    cluster.wait_for_sync()
    laptop.stop_daemon()
    (office.root / "Draft").rename(office.root / "Final")
    office.run_command("wait", "--until", "acknowledged", "--timeout", 60)
    if not is_control:
        old_root = cluster.temporary_directory / "old-disk"
        laptop.root.rename(old_root)
        subprocess.run(["cp", "-a", old_root, laptop.root], check=True)
    time.sleep(3)
    cluster.start_nodes()
    cluster.wait_for_sync(120)
    selection = json.loads(laptop.run_command("folder", "selection", "list", "a", "--json").stdout)
    check_equal("included paths", selection["include"], ["Final"])
    check_equal("the working copy", read_tree(laptop.root), {"Final/plan.dwg": b"plan"})


run_scenario(run_move)
