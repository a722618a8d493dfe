"""A copy of a claimed file is writable if no user has changed its mode.

Promise: docs/claims.md: a claim's mode is never published.
Steps: the desktop claims project/plan.dwg, so the laptop has it with mode 0444. The laptop copies it with each command below.
None runs chmod. With --control, there is no claim.
Expected: each copy is writable on both devices.
Got: each is read-only on both.
"""
from harness import *

COMMANDS_BY_CASE = {
    # Without -c, touch run by root opens the file for writing, which no other user can.
    "touch": "cp ../project/plan.dwg .; sleep 0.05; touch -c plan.dwg",
    "rsync": "rsync -rp ../project/ copy/",
    "moved_directory": 'd=$(mktemp -d); cp ../project/plan.dwg "$d/a.dwg"; sleep 0.05; mv "$d/a.dwg" "$d/b.dwg"; sleep 0.05; '
                       'touch "$d/note.txt"; mv "$d" copy',
}


def test_copies(cluster, laptop, desktop):
    write_file(desktop.root / "project/plan.dwg", b"plan")
    for index in range(30):
        write_file(desktop.root / f"project/sheet{index}.txt", os.urandom(100_000))
    for case_name in COMMANDS_BY_CASE:
        (desktop.root / case_name).mkdir()
    cluster.wait_for_sync()
    time.sleep(2.5)
    if "--control" not in sys.argv:
        desktop.run_command("claim", "a/project/plan.dwg", "--for", "1h")
        if not wait_until(lambda: not (laptop.root / "project/plan.dwg").stat().st_mode & 0o200):
            raise RuntimeError("the claim did not reach the laptop")
    for case_name, command in COMMANDS_BY_CASE.items():
        subprocess.run(["bash", "-ec", command], cwd=laptop.root / case_name, check=True)
    cluster.wait_for_sync()
    time.sleep(2)
    cluster.wait_for_sync()
    for case_name in COMMANDS_BY_CASE:
        check_equal(f"the copies of {case_name} are writable",
                    [bool(path.stat().st_mode & 0o200) for device in cluster.devices for path in (device.root / case_name).rglob("*.dwg")],
                    [True, True])


run_scenario(test_copies)
