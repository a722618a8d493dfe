"""A restore of a read-only version keeps that mode, also while a file with equal bytes is claimed.

Promise: WC1 (read-only syncs) and docs/claims.md: only a copy of a protected file is made writable.
Steps: the desktop issues each plan.dwg by `cp -p plan.dwg issued.dwg; chmod a-w issued.dwg`. Later it deletes one issued.dwg,
overwrites the other, and claims both plan.dwg. The laptop restores the first version of both issued.dwg.
Expected: both are read-only on both devices.
Got: both are writable on both devices.
With --control, nothing is claimed.
"""
from harness import *

COMMANDS_BY_CASE = {"deleted": "rm -f issued.dwg", "overwritten": "chmod u+w issued.dwg; echo other > issued.dwg"}


def test_restores(cluster, laptop, desktop):
    for case_name in COMMANDS_BY_CASE:
        write_file(desktop.root / case_name / "plan.dwg", f"plan of {case_name}".encode())
        subprocess.run(["bash", "-ec", "cp -p plan.dwg issued.tmp; chmod a-w issued.tmp; mv issued.tmp issued.dwg"],
                       cwd=desktop.root / case_name, check=True)
    cluster.wait_for_sync()
    versions_by_case = {name: laptop.list_versions(f"a/{name}/issued.dwg")[0]["version"] for name in COMMANDS_BY_CASE}
    for case_name, command in COMMANDS_BY_CASE.items():
        subprocess.run(["bash", "-ec", command], cwd=desktop.root / case_name, check=True)
        if "--control" not in sys.argv:
            desktop.run_command("claim", f"a/{case_name}/plan.dwg", "--for", "1d")
    cluster.wait_for_sync()
    for case_name, version in versions_by_case.items():
        laptop.run_command("restore", f"a/{case_name}/issued.dwg", "--version", version)
    time.sleep(3)
    cluster.wait_for_sync()
    for device in cluster.devices:
        check_equal(f"writable restored files on {device.name}",
                    [name for name in COMMANDS_BY_CASE if (device.root / name / "issued.dwg").stat().st_mode & 0o200], [])


run_scenario(test_restores)
