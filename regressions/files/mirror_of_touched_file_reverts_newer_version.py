"""A stale file of a continuous mirror does not replace a newer version, also if it was mirrored right after a `touch`.

Promise: CO4, CO18.
Steps: the laptop touches version 1 of `plan.txt`, and a mirror copies it within 100 ms, with its time. The desktop's version 2
arrives, and then the mirror reads `.flette`. The laptop loses its working copy and its index, and its daemon starts on the mirror.
Expected: every device has version 2.
Got: version 1 replaces version 2 on every device, with no conflict.
Control (--control): the mirror copies the file 1 s after the touch.
"""
from harness import *


def run_rsync(source, target):
    result = subprocess.run(["rsync", "-a", "--delete", f"{source}/", f"{target}/"], check=False)
    # 24 means that a source file has vanished.
    if result.returncode not in (0, 24):
        raise RuntimeError(f"rsync exited with {result.returncode}")


def start_on_mirror(cluster, laptop, desktop):
    mirror = cluster.temporary_directory / "mirror"
    write_file(laptop.root / "plan.txt", b"version 1")
    cluster.wait_for_sync()
    time.sleep(3)
    run_rsync(laptop.root, mirror)
    os.utime(laptop.root / "plan.txt")
    if "--control" in sys.argv:
        time.sleep(1)
    (mirror / "plan.txt").unlink()
    shutil.copy2(laptop.root / "plan.txt", mirror)
    cluster.wait_for_sync()
    write_file(desktop.root / "plan.txt", b"version 2, longer")
    cluster.wait_for_sync()
    time.sleep(2)
    run_rsync(laptop.root / ".flette", mirror / ".flette")
    laptop.stop_daemon()
    shutil.rmtree(laptop.root)
    shutil.rmtree(laptop.home / "state")
    mirror.rename(laptop.root)
    cluster.start_nodes()
    cluster.wait_for_sync()
    for device in (laptop, desktop):
        tree = read_tree(device.root)
        check_equal(f"{device.name} has version 2 among {tree}", b"version 2, longer" in tree.values(), True)


run_scenario(start_on_mirror)
