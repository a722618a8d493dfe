"""A copy of a file that a colleague's claim protects is writable, also if it is renamed at once or made by tar.

Promise: docs/claims.md: the claim's mode is not published, and a copy, as from `cp`, is made writable unless you `chmod` it.
Steps: the desktop claims plan.dwg in each directory. The laptop copies it with that directory's command.
With --control, each command is a plain `cp`. With --late-mode, the only command sets the mode after the write, and that copy stays read-only.
Expected: every copy is writable on both devices.
"""
from harness import *

COMMANDS_BY_CASE = {
    "renamed_copy": "cp plan.dwg new.dwg; sleep 0.05; mv new.dwg copy.dwg",
    "tar": "tar c plan.dwg | tar x --transform s/plan/copy/",
    "renamed_original": "cp plan.dwg copy.dwg; mv plan.dwg old.dwg",
    "touch": "cp plan.dwg copy.dwg; sleep 0.011; touch -c copy.dwg",
    "plain": "cp plan.dwg copy.dwg",
}
if "--late-mode" in sys.argv:
    COMMANDS_BY_CASE = {"late_mode": "cat plan.dwg > copy.dwg; sleep 0.02; chmod --reference=plan.dwg copy.dwg"}


def is_writable(path):
    return bool(path.stat().st_mode & 0o200)


def test_copies(cluster, laptop, desktop):
    for case_name in COMMANDS_BY_CASE:
        write_file(desktop.root / case_name / "plan.dwg", case_name.encode())
    cluster.wait_for_sync()
    for case_name in COMMANDS_BY_CASE:
        desktop.run_command("claim", f"a/{case_name}/plan.dwg", "--for", "1d")
    if not wait_until(lambda: not any(is_writable(path) for path in laptop.root.glob("*/plan.dwg"))):
        raise RuntimeError("the claims did not make the files read-only")
    for case_name, command in COMMANDS_BY_CASE.items():
        subprocess.run(["bash", "-ec", COMMANDS_BY_CASE["plain"] if "--control" in sys.argv else command],
                       cwd=laptop.root / case_name, check=True)
    cluster.wait_for_sync()
    wait_until(lambda: all(is_writable(path) for path in desktop.root.glob("*/copy.dwg")), 10)
    for device in cluster.devices:
        check_equal(f"read-only copies on {device.name}",
                    [name for name in COMMANDS_BY_CASE if not is_writable(device.root / name / "copy.dwg")], [])


run_scenario(test_copies)
