"""A copy of a file that its user has made read-only keeps that mode, also while a file with equal bytes is claimed.

Promise: WC1 (read-only syncs) and docs/claims.md: only a copy of a protected file is made writable.
Steps: frozen.dwg is a synced, read-only `cp -p` of plan.dwg. The desktop claims plan.dwg. The laptop copies frozen.dwg,
which nobody has claimed, over the synced issued.dwg with `cp -p` or `rsync -a`.
Expected: issued.dwg is read-only on both devices.
Got: it is writable on both.
With --control, nothing is claimed.
"""
from harness import *

COMMANDS_BY_CASE = {"cp": "cp -p frozen.dwg issued.dwg", "rsync": "rsync -a frozen.dwg issued.dwg"}


def test_copies(cluster, laptop, desktop):
    for case_name in COMMANDS_BY_CASE:
        write_file(desktop.root / case_name / "plan.dwg", f"plan of {case_name}".encode())
        write_file(desktop.root / case_name / "issued.dwg", b"previous issue")
        subprocess.run(["bash", "-ec", "cp -p plan.dwg frozen.dwg; chmod a-w frozen.dwg"], cwd=desktop.root / case_name, check=True)
    cluster.wait_for_sync()
    if "--control" not in sys.argv:
        for case_name in COMMANDS_BY_CASE:
            desktop.run_command("claim", f"a/{case_name}/plan.dwg", "--for", "1d")
    cluster.wait_for_sync()
    for case_name, command in COMMANDS_BY_CASE.items():
        subprocess.run(["bash", "-ec", command], cwd=laptop.root / case_name, check=True)
    time.sleep(3)
    cluster.wait_for_sync()
    for device in cluster.devices:
        check_equal(f"writable copies on {device.name}",
                    [name for name in COMMANDS_BY_CASE if (device.root / name / "issued.dwg").stat().st_mode & 0o200], [])


run_scenario(test_copies)
