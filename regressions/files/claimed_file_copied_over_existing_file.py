"""A copy of a claimed file over an existing file must not publish the claim's mode.

Promise: docs/claims.md (CL9): the claim's mode is never published, and a copy of a protected file is made writable.
Steps: the desktop claims plan.dwg in each directory. The laptop copies it over the synced issued.dwg with that directory's command.
The desktop releases its claims. With --control, issued.dwg does not exist before the copy.
Expected: every issued.dwg is writable on both devices, except where a user has made it read-only.
With --edited, the copy has a new name, and is edited at once by `sed -i`.
"""
from harness import *

COMMANDS_BY_CASE = {
    "cp": "cp -a plan.dwg issued.dwg",
    "rsync": "rsync -ac plan.dwg issued.dwg",
    "tar": "tar c plan.dwg | tar x --transform s/plan/issued/",
}
COMMANDS_BY_READ_ONLY_CASE = {
    "chmod": "cat plan.dwg > issued.dwg; chmod a-w issued.dwg",
    "rename": "mv frozen.dwg issued.dwg",
}
if "--edited" in sys.argv:
    COMMANDS_BY_CASE = {"edited": "cp plan.dwg issued.dwg; sed -i s/plan/issue/ issued.dwg"}
COMMANDS_BY_CASE |= COMMANDS_BY_READ_ONLY_CASE


def is_writable(path):
    return bool(path.stat().st_mode & 0o200)


def test_copies(cluster, laptop, desktop):
    for case_name in COMMANDS_BY_CASE:
        write_file(desktop.root / case_name / "plan.dwg", f"plan of {case_name}".encode())
        if "--control" not in sys.argv and "--edited" not in sys.argv:
            write_file(desktop.root / case_name / "issued.dwg", b"previous issue")
    subprocess.run(["bash", "-ec", "cp -p plan.dwg frozen.dwg; chmod a-w frozen.dwg"], cwd=desktop.root / "rename", check=True)
    cluster.wait_for_sync()
    for case_name in COMMANDS_BY_CASE:
        desktop.run_command("claim", f"a/{case_name}/plan.dwg", "--for", "1d")
    if not wait_until(lambda: not any(is_writable(path) for path in laptop.root.glob("*/plan.dwg"))):
        raise RuntimeError("the claims did not make the files read-only")
    for case_name, command in COMMANDS_BY_CASE.items():
        subprocess.run(["bash", "-ec", command], cwd=laptop.root / case_name, check=True)
    cluster.wait_for_sync()
    for case_name in COMMANDS_BY_CASE:
        desktop.run_command("release", f"a/{case_name}/plan.dwg")
    cluster.wait_for_sync()
    writable_names = COMMANDS_BY_CASE.keys() - COMMANDS_BY_READ_ONLY_CASE.keys()
    wait_until(lambda: all(is_writable(desktop.root / name / "issued.dwg") for name in writable_names), 10)
    for device in cluster.devices:
        check_equal(f"read-only copies on {device.name}",
                    [name for name in COMMANDS_BY_CASE if not is_writable(device.root / name / "issued.dwg")],
                    list(COMMANDS_BY_READ_ONLY_CASE))


run_scenario(test_copies)
