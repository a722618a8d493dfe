"""A stale file of an incremental backup does not replace a newer version, if that backup becomes the working copy.

Promise: CO4, CO18.

Argument: optionally `--control`, with which the backup is the first in its directory, or `--immediate`, with which the laptop saves
version 1 itself, and the mirror has it within 100 ms.

Steps: `rsync -a` mirrors the laptop's working copy to a second disk. Its next run reads version 1 of `plan.txt`, then the
desktop's version 2 arrives, and then it reads `.flette`. The laptop loses its working copy and its index, and its daemon
starts on the mirror.
Expected: every device has version 2.
Got: version 1 replaces version 2 on every device, with no conflict.
"""
from harness import *

IS_CONTROL = "--control" in sys.argv[1:]


def run_rsync(source, target, *options):
    result = subprocess.run(["rsync", "-a", "--delete", *options, f"{source}/", f"{target}/"], check=False)
    # 24 means that a source file has vanished.
    if result.returncode not in (0, 24):
        raise RuntimeError(f"rsync exited with {result.returncode}")


def start_on_mirror(cluster, laptop, desktop):
    mirror = cluster.temporary_directory / "mirror"
    time.sleep(3)
    if not IS_CONTROL:
        run_rsync(laptop.root, mirror)
    if "--immediate" in sys.argv:
        write_file(laptop.root / "plan.txt", b"version 1")
        shutil.copy2(laptop.root / "plan.txt", mirror)
    else:
        write_file(desktop.root / "plan.txt", b"version 1")
    cluster.wait_for_sync()
    run_rsync(laptop.root, mirror, "--exclude=/.flette")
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
