"""Simultaneous renames of a directory and its subdirectory give one tree, also if the directory is then renamed again."""
from harness import *

PROJECT_COUNT = 4
is_control = "control" in sys.argv[1:]


def run_renames(cluster, laptop, desktop):
    for index in range(PROJECT_COUNT):
        write_file(desktop.root / str(index) / "Project" / "Draft" / "plan.dwg", b"plan")
        write_file(desktop.root / str(index) / "Project" / "notes.txt", b"notes")
    cluster.wait_for_sync()
    time.sleep(3)
    # Each pair of renames is published before either device merges the other's.
    for index in range(PROJECT_COUNT):
        (laptop.root / str(index) / "Project" / "Draft").rename(laptop.root / str(index) / "Project" / "Final")
        (desktop.root / str(index) / "Project").rename(desktop.root / str(index) / "Tinghus")
        time.sleep(0.7)
    desktop.run_command("wait", "--until", "acknowledged", "--timeout", 60)
    laptop.run_command("wait", "--until", "synced", "--timeout", 60)
    time.sleep(45 if is_control else 0)
    print("after the sync wait:", list(read_tree(laptop.root, include_directories=True)))
    for index in range(PROJECT_COUNT):
        (laptop.root / str(index) / "Tinghus").rename(laptop.root / str(index) / "2027 Tinghus")
    for _ in range(3):
        time.sleep(22)
        cluster.wait_for_sync()
    for device in cluster.devices:
        for index in range(PROJECT_COUNT):
            check_equal(f"paths below {index} on {device.name}", list(read_tree(device.root / str(index), include_directories=True)),
                        ["2027 Tinghus", "2027 Tinghus/Final", "2027 Tinghus/Final/plan.dwg", "2027 Tinghus/notes.txt"])


run_scenario(run_renames)
