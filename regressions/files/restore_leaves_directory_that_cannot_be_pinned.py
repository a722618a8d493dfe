"""A directory that an offline save keeps through a restore can be pinned.

Promise: OD3 ("a pin covers later files") and OD6.
Steps: Drawings is renamed to Mistake. A stopped device saves a new file in Mistake, while a colleague runs
`restore --at --remove-new`. The device starts, so Mistake exists again. A laptop with files on demand pins it.
Expected: the laptop has the file, and `pin --list` has Mistake.
Got: `pin` exits with 1, nothing is downloaded, and the pin is at Drawings.
Control (--control): no restore.
"""
from harness import *

IS_CONTROL = sys.argv[1:] == ["--control"]


def test_pin_of_revived_directory(cluster, laptop, desktop, offline):
    laptop.run_command("folder", "on-demand", "a")
    write_file(desktop.root / "Drawings/plan.dwg", b"plan")
    cluster.wait_for_sync()
    time.sleep(1)
    time_millis = int(time.time() * 1000)
    time.sleep(1)
    os.rename(desktop.root / "Drawings", desktop.root / "Mistake")
    cluster.wait_for_sync()
    offline.stop_daemon()
    write_file(offline.root / "Mistake/section.dwg", b"section")
    if not IS_CONTROL:
        desktop.run_command("restore", "a", "--at", time_millis, "--remove-new")
        desktop.run_command("wait", "--until", "acknowledged")
    cluster.start_nodes()
    cluster.wait_for_sync()
    check_equal("exit code of pin", laptop.run_command("pin", "a/Mistake", check=False).returncode, 0)
    check_equal("pins", laptop.run_command("pin", "a", "--list").stdout.split(), ["a/Mistake"])
    check_equal("pinned file", read_file(laptop.root / "Mistake/section.dwg"), b"section")


run_scenario(test_pin_of_revived_directory, device_count=3)
