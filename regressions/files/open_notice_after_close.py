"""The notice "open on DEVICE" ends when the document is closed, also if a colleague has renamed its directory."""
from harness import *

is_control = "control" in sys.argv[1:]
DIRECTORY_COUNT = 100


def run_close(cluster, first, second):
    names = [f"Draft-{index}" for index in range(DIRECTORY_COUNT)]
    for name in names:
        write_file(first.root / name / "plan.odt", name.encode())
    cluster.wait_for_sync()
    for name in names:
        write_file(second.root / name / ".~lock.plan.odt#", b"lock")
    if not wait_until(lambda: len(first.get_status()["open_elsewhere"]) == DIRECTORY_COUNT):
        raise RuntimeError("the open documents were not announced")
    for name in [] if is_control else names:
        (first.root / name).rename(first.root / name.replace("Draft", "Final"))
    cluster.wait_for_sync()
    time.sleep(3)
    # Many lock files make it likely that a directory is removed before it is listed again.
    for name in names:
        (second.root / name / ".~lock.plan.odt#").unlink()
    time.sleep(5)
    cluster.wait_for_sync()
    # A notice that is not repeated expires after 100 s.
    wait_until(lambda: not first.get_status()["open_elsewhere"], 110, 2)
    check_equal("open_elsewhere", first.get_status()["open_elsewhere"], [])


run_scenario(run_close)
