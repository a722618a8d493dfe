"""The offline resolution, renames and delete of a file are acknowledged within 60 s of the reconnection."""
import sys
import time
from harness import check_equal, run_scenario, write_file

IS_CONTROL = "control" in sys.argv
PROJECT_COUNT = 24
SETTLE_SECONDS = 3.5


def run_test(cluster, laptop, desktop):
    names = [f"project{index}/A" for index in range(PROJECT_COUNT)]
    for name in names:
        write_file(laptop.root / name / "f.txt", f"base of {name}".encode())
    cluster.wait_for_sync()
    laptop.run_command("pause")
    for name in names:
        for device in (laptop, desktop):
            write_file(device.root / name / "f.txt", f"{device.name} in {name}".encode())
    desktop.wait_for_state("acknowledged")
    laptop.run_command("resume")
    cluster.wait_for_sync()
    time.sleep(2)
    if not IS_CONTROL:
        laptop.run_command("pause")
    for operation in (lambda directory: next(directory.glob("*.conflict-*")).rename(directory / "f.txt"),
                      lambda directory: (directory / "f.txt").rename(directory / "g.txt"),
                      lambda directory: directory.rename(directory.parent / "B"),
                      lambda directory: (directory.parent / "B/g.txt").unlink()):
        for name in names:
            operation(laptop.root / name)
            time.sleep(0.02)
        time.sleep(SETTLE_SECONDS)
    laptop.run_command("resume")
    check_equal("exit code of the wait", laptop.wait_for_state("acknowledged", 65), 0)
    check_equal("queued_count", laptop.get_status()["queued_count"], 0)


run_scenario(run_test)
