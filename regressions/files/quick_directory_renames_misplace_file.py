"""A quick series of directory renames on one device moves no file that its user has not moved.

Promise: CO4, CO18. Only users change the tree.

Steps, in each of 20 projects, which have Current/plan.dwg, Current/Draft/sketch.dwg and Next/notes.txt:
  mv Current Issued; mv Next Current; and 0.6 s later: mv Issued/Draft Old; mv Current Issued/Draft
There is no fault and no concurrent change. `control` waits for the sync between the two pairs.
Expected: plan.dwg stays in Issued. Got: in some projects it moves to Issued/Draft, on both devices.
"""
from harness import *

is_control = "control" in sys.argv[1:]
PROJECT_COUNT = 20
STEP_SECONDS = 0.1
GAP_STEP_COUNT = PROJECT_COUNT if is_control else 6
FIRST_COMMANDS = "mv Current Issued; mv Next Current"
SECOND_COMMANDS = "mv Issued/Draft Old; mv Current Issued/Draft"
EXPECTED_PATHS = ["Issued/Draft/notes.txt", "Issued/plan.dwg", "Old/sketch.dwg"]


def run_renames(cluster, laptop, desktop):
    for index in range(PROJECT_COUNT):
        for path in ("Current/plan.dwg", "Current/Draft/sketch.dwg", "Next/notes.txt"):
            write_file(desktop.root / f"project-{index}" / path, path.encode())
    cluster.wait_for_sync()
    time.sleep(2)
    for step in range(PROJECT_COUNT + GAP_STEP_COUNT):
        if is_control and step == PROJECT_COUNT:
            cluster.wait_for_sync()
        for index, commands in ((step, FIRST_COMMANDS), (step - GAP_STEP_COUNT, SECOND_COMMANDS)):
            if 0 <= index < PROJECT_COUNT:
                subprocess.run(commands, shell=True, cwd=laptop.root / f"project-{index}", check=True)
        time.sleep(STEP_SECONDS)
    cluster.wait_for_sync()
    cluster.wait_for_sync()
    for device in cluster.devices:
        trees = [list(read_tree(device.root / f"project-{index}")) for index in range(PROJECT_COUNT)]
        check_equal(f"unexpected trees on {device.name}", [tree for tree in trees if tree != EXPECTED_PATHS], [])


run_scenario(run_renames)
