"""A claim's read-only mode must not be published when its file moves to another shared folder.

Promise: docs/claims.md: Flette clears the owner's write permission, sets it again afterwards, and publishes neither.
Steps: the laptop claims a/Phase1/main.pln. The desktop moves Phase1 to folder b. The laptop releases the claim.
Expected: b/Phase1/main.pln is writable on both devices.
Got: it has mode 0444 on every device, also on the laptop, and no claim exists.
Control: the claim is released before the move.
"""
import stat

from harness import *

IS_CONTROL = sys.argv[1:] == ["control"]
PATH = "Phase1/main.pln"


def is_writable(path):
    return bool(path.stat().st_mode & stat.S_IWUSR)


def test_move(cluster, laptop, desktop):
    write_file(laptop.root / PATH, b"model")
    cluster.wait_for_sync()
    laptop.run_command("claim", f"a/{PATH}", "--for", "1h")
    if not wait_until(lambda: not is_writable(desktop.root / PATH)):
        raise RuntimeError("the claim did not reach the desktop")
    if IS_CONTROL:
        laptop.run_command("release", f"a/{PATH}")
        wait_until(lambda: is_writable(desktop.root / PATH))
    (desktop.root / "Phase1").rename(desktop.second_root / "Phase1")
    cluster.wait_for_sync()
    if not IS_CONTROL:
        laptop.run_command("release", f"a/{PATH}")
    cluster.wait_for_sync()
    wait_until(lambda: all(is_writable(device.second_root / PATH) for device in cluster.devices), 15)
    for device in cluster.devices:
        check_equal(f"writable on {device.name}", is_writable(device.second_root / PATH), True)


os.umask(0o022)
run_scenario(test_move)
