"""A selection keeps its directories after a colleague renames an excluded one to a name with a vertical bar."""
from harness import *

is_control = "control" in sys.argv[1:]


def run_rename(cluster, laptop, office):
    write_file(office.root / "Photos/site.jpg", b"photo")
    write_file(office.root / "Havna/plan.dwg", b"plan")
    laptop.run_command("folder", "selection", "add", "a", "--exclude", "Photos")
    cluster.wait_for_sync()
    (office.root / "Photos").rename(office.root / ("Havna - Photos" if is_control else "Havna | Photos"))
    cluster.wait_for_sync()
    laptop.stop_daemon()
    cluster.start_nodes()
    cluster.wait_for_sync()
    time.sleep(5)
    print(laptop.run_command("folder", "selection", "list", "a").stdout)
    check_equal("tree of the laptop", read_tree(laptop.root), {"Havna/plan.dwg": b"plan"})


run_scenario(run_rename)
