"""An undo must revert a directory's replacement, also if the device has renamed it back and forth since.

Promise: docs/history.md (an undo restores what the device deleted, and renames back what it moved).
Steps: d001 runs `rm -r Current; mv Next Current`, then `mv Current Next`, then `mv Next Current`. d000 undoes d001.
Expected: the tree from before these steps.
Got: exit code 0. Next is empty, and the deleted Current/plan.dwg is not restored: it "has a version by d001".
Control (--control): the name in between is Issued.
"""
from harness import *

OTHER_NAME = "Issued" if sys.argv[1:] == ["--control"] else "Next"
TREE = {"Current/plan.dwg": b"revision A", "Next/plan.dwg": b"revision B", "Next/section.dwg": b"section"}


def test_undo_of_repeated_renames(cluster, office, undone):
    for path, content in TREE.items():
        write_file(undone.root / path, content)
    cluster.wait_for_sync()
    time.sleep(1)
    since_millis = int(time.time() * 1000)
    time.sleep(1)
    shutil.rmtree(undone.root / "Current")
    for source, target in [("Next", "Current"), ("Current", OTHER_NAME), (OTHER_NAME, "Current")]:
        os.rename(undone.root / source, undone.root / target)
        time.sleep(2)
        cluster.wait_for_sync()
    print(office.run_command("undo", "a", "--device", undone.name, "--since", since_millis).stdout)
    cluster.wait_for_sync()
    for device in cluster.devices:
        check_equal(f"files on {device.name}", read_tree(device.root), TREE)


run_scenario(test_undo_of_repeated_renames)
