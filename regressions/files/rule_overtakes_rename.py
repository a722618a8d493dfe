"""Ignored files stay on their device if a colleague renames their parent and updates the rule right afterwards."""
from harness import *

is_control = "control" in sys.argv[1:]
SECRET = b"salaries 2027"


def run_rename(cluster, laptop, desktop):
    write_file(desktop.root / ".fletteignore", b"Office/Private/\n")
    write_file(desktop.root / "Office" / "plan.dwg", b"plan")
    cluster.wait_for_sync()
    write_file(laptop.root / "Office" / "Private" / "salaries.xlsx", SECRET)
    cluster.wait_for_sync()

    (desktop.root / "Office").rename(desktop.root / "Admin")
    if is_control:
        cluster.wait_for_sync()
    write_file(desktop.root / ".fletteignore", b"Admin/Private/\n")
    cluster.wait_for_sync()
    is_exposed = wait_until(lambda: SECRET in read_tree(desktop.root).values(), 10)
    print("desktop:", list(read_tree(desktop.root)), "laptop:", list(read_tree(laptop.root)))
    check_equal("the ignored file is on the desktop", is_exposed, False)


run_scenario(run_rename)
