"""A withheld file stays on its device when its user moves it to a path that the lost rule also covered."""
from harness import *

is_control = "control" in sys.argv[1:]


def run_move(cluster, laptop, desktop):
    write_file(desktop.root / ".fletteignore", b"*.key\n")
    write_file(desktop.root / "Office" / "plan.dwg", b"plan")
    cluster.wait_for_sync()
    write_file(laptop.root / "signing.key", b"secret")
    cluster.wait_for_sync()
    if not is_control:
        (desktop.root / ".fletteignore").unlink()
    cluster.wait_for_sync()
    time.sleep(3)
    check_equal("the file is on the desktop before the move", b"secret" in read_tree(desktop.root).values(), False)
    (laptop.root / "signing.key").rename(laptop.root / "Office" / "signing.key")
    cluster.wait_for_sync()
    check_equal("the file is on the desktop", wait_until(lambda: b"secret" in read_tree(desktop.root).values(), 5), False)


run_scenario(run_move)
