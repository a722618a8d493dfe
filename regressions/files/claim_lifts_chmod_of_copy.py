"""A copy of a claimed file that its user makes read-only at once stays so.

Promise: WC1.
Steps: the desktop claims plan.dwg. On the laptop, one process copies it, runs chmod 444 on the copy, and creates another file beside it.
It does so again in a directory that it has just created. With --kept-time, the copy gets the original's modification time first.
Expected: each copy is read-only on both devices.
"""
from harness import *


def test_copies(cluster, laptop, desktop):
    write_file(desktop.root / "plan.dwg", b"plan")
    cluster.wait_for_sync()
    desktop.run_command("claim", "a/plan.dwg", "--for", "1h")
    if not wait_until(lambda: not (laptop.root / "plan.dwg").stat().st_mode & 0o200):
        raise RuntimeError("the claim did not reach the laptop")
    delays_by_path = {"same_tick.dwg": 0, "later_tick.dwg": 0.011, "Issued/plan.dwg": 0.011}
    for path, delay_seconds in delays_by_path.items():
        copy = laptop.root / path
        copy.parent.mkdir(exist_ok=True)
        (shutil.copy2 if "--kept-time" in sys.argv else shutil.copyfile)(laptop.root / "plan.dwg", copy)
        time.sleep(delay_seconds)
        copy.chmod(0o444)
        time.sleep(delay_seconds)
        write_file(copy.with_suffix(".txt"), b"note")
    cluster.wait_for_sync()
    time.sleep(2)
    cluster.wait_for_sync()
    for device in cluster.devices:
        check_equal(f"writable copies on {device.name}", [path for path in delays_by_path if (device.root / path).stat().st_mode & 0o222], [])


run_scenario(test_copies)
