"""A directory that is renamed concurrently with its delete survives whole, also if its renamer excludes a part of it."""
from harness import *

is_control = "control" in sys.argv[1:]
FILE_NAMES = ["Photos/0.jpg", "Photos/1.jpg", "Photos/2.jpg", "plan.dwg"]


def run_rename(cluster, laptop, desktop):
    for name in FILE_NAMES:
        write_file(desktop.root / "Draft" / name, name.encode())
    cluster.wait_for_sync()
    if not is_control:
        laptop.run_command("folder", "selection", "add", "a", "--exclude", "Draft/Photos")
        if not wait_until(lambda: not (laptop.root / "Draft" / "Photos").exists()):
            raise RuntimeError("the laptop did not remove the excluded directory")
    laptop.run_command("pause")
    (laptop.root / "Draft").rename(laptop.root / "Final")
    shutil.rmtree(desktop.root / "Draft")
    time.sleep(2)
    desktop.run_command("wait", "--until", "acknowledged", "--timeout", 60)
    laptop.run_command("resume")
    cluster.wait_for_sync()
    wait_until(lambda: list(read_tree(desktop.root / "Final")) == FILE_NAMES, 30)
    check_equal("files in Final on the desktop", list(read_tree(desktop.root / "Final")), FILE_NAMES)


run_scenario(run_rename)
