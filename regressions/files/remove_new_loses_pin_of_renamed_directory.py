"""A pinned directory must stay on its device when a restore gives it its former name.

Promise: OD3 ("Pins and cached files follow renames"), OD6, and HI8 (`--remove-new` "gives moved files their former names").
Steps: a laptop with files on demand pins Drawings. A colleague renames it to Mistake, and reverts that with
`restore --at --remove-new`.
Expected: Drawings is pinned and on the laptop, as at the restored time.
Got: the laptop has no file any more, and `pin --list` has Mistake, which does not exist.
Control (--control): the colleague reverts the rename with `undo`.
"""
from harness import *

IS_CONTROL = sys.argv[1:] == ["--control"]


def test_restore_of_pinned_directory(cluster, laptop, desktop):
    laptop.run_command("folder", "on-demand", "a")
    write_file(desktop.root / "Drawings/plan.dwg", b"plan")
    cluster.wait_for_sync()
    laptop.run_command("pin", "a/Drawings")
    time.sleep(1)
    time_millis = int(time.time() * 1000)
    time.sleep(1)
    os.rename(desktop.root / "Drawings", desktop.root / "Mistake")
    cluster.wait_for_sync()
    if IS_CONTROL:
        desktop.run_command("undo", "a", "--device", desktop.name, "--since", time_millis)
    else:
        desktop.run_command("restore", "a", "--at", time_millis, "--remove-new")
    cluster.wait_for_sync()
    check_equal("the laptop's files", read_tree(laptop.root), {"Drawings/plan.dwg": b"plan"})
    check_equal("the laptop's pins", json.loads(laptop.run_command("pin", "a", "--list", "--json").stdout)["paths"], ["Drawings"])


run_scenario(test_restore_of_pinned_directory)
