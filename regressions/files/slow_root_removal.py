"""The removal of the whole folder with gaps of 3 s, as by a slow move to another disk, deletes nothing elsewhere."""
from harness import *

is_control = "control" in sys.argv[1:]


def run_removal(cluster, laptop, desktop):
    names = [f"sheet{index}.dwg" for index in range(6)]
    for name in names:
        write_file(desktop.root / name, name.encode())
    cluster.wait_for_sync()
    for name in names:
        (laptop.root / name).unlink()
        time.sleep(0.02 if is_control else 3)
    shutil.rmtree(laptop.root)
    time.sleep(6)
    check_equal("files on the desktop", list(read_tree(desktop.root)), names)


run_scenario(run_removal)
