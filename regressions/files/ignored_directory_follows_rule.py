"""Files in an ignored directory stay on their device when a colleague renames its parent and updates the rule."""
from harness import *

is_control = "control" in sys.argv[1:]
SECRET = b"salaries 2027"


def run_rename(cluster, laptop, desktop):
    write_file(desktop.root / ".fletteignore", b"Office/Private/\n")
    write_file(desktop.root / "Office" / "plan.dwg", b"plan")
    cluster.wait_for_sync()
    write_file(laptop.root / "Office" / "Private" / "salaries.xlsx", SECRET)
    cluster.wait_for_sync()

    # The new rule exists before the rename, and the obsolete one is removed only afterwards.
    write_file(desktop.root / ".fletteignore", b"Office/Private/\nAdmin/Private/\n")
    cluster.wait_for_sync()
    if not is_control:
        (desktop.root / "Office").rename(desktop.root / "Admin")
    cluster.wait_for_sync()
    time.sleep(3)
    print("laptop after the rename:", list(read_tree(laptop.root)))
    write_file(desktop.root / ".fletteignore", b"Office/Private/\n" if is_control else b"Admin/Private/\n")
    cluster.wait_for_sync()
    is_exposed = wait_until(lambda: SECRET in read_tree(desktop.root).values(), 20)
    print("desktop:", list(read_tree(desktop.root)))
    check_equal("the ignored file is on the desktop", is_exposed, False)
    time.sleep(20 if is_exposed else 0)
    for device in cluster.devices:
        print(f"final tree on {device.name}:", list(read_tree(device.root)))
    check_equal("the ignored file is on the laptop", SECRET in read_tree(laptop.root).values(), True)


run_scenario(run_rename)
