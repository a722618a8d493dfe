"""A colleague's claim must not make a new read-only file writable.

Promise: docs/working-copy.md: the read-only mode is synced; docs/claims.md: a file that was read-only stays so.
Steps: the desktop claims plan.dwg. The laptop's user writes issued.dwg with the same bytes, and at once runs chmod 444 on it.
Expected: issued.dwg is read-only on every device.
Got: it is writable on every device.
Control: no claim.
"""
from harness import *

IS_CONTROL = sys.argv[1:] == ["control"]
CAPTURE_DELAY_SECONDS = 5


def test_mode(cluster, laptop, desktop):
    write_file(desktop.root / "plan.dwg", b"plan")
    cluster.wait_for_sync()
    if not IS_CONTROL:
        desktop.run_command("claim", "a/plan.dwg", "--for", "1h")
        if not wait_until(lambda: not (laptop.root / "plan.dwg").stat().st_mode & 0o200):
            raise RuntimeError("the claim did not reach the laptop")
    write_file(laptop.root / "issued.dwg", b"plan")
    (laptop.root / "issued.dwg").chmod(0o444)
    time.sleep(CAPTURE_DELAY_SECONDS)
    cluster.wait_for_sync()
    for device in (laptop, desktop):
        check_equal(f"write bits on {device.name}", (device.root / "issued.dwg").stat().st_mode & 0o222, 0)


run_scenario(test_mode)
