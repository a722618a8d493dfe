"""With files on demand, a restore must report a file whose name another one has taken, as in a full working copy.

Promise: HI6 and HI19 (docs/history.md: "Another file, which got the name after a delete or a rename: skipped and reported").

Steps: a colleague deletes `plan.dwg`, and later renames `sketch.dwg` to that name. A laptop with files on demand has fetched neither.
It runs `restore --at` the time before the delete: with `--dry-run`, and with `--missing-only`.

Expected: both name `plan.dwg` as skipped, and exit with 1.
Got: both exit with 0. The dry run says "would restore", which the run refuses. `--missing-only` counts the deleted file as unchanged.

With `--control` the laptop has a full working copy.
"""
from harness import *

IS_CONTROL = "--control" in sys.argv


def test_taken_name(cluster, laptop, desktop):
    if not IS_CONTROL:
        laptop.run_command("folder", "on-demand", "a")
    write_file(desktop.root / "Drawings/plan.dwg", b"plan")
    cluster.wait_for_sync()
    time_millis = int(time.time() * 1000)
    time.sleep(1)
    (desktop.root / "Drawings/plan.dwg").unlink()
    write_file(desktop.root / "Drawings/sketch.dwg", b"sketch")
    time.sleep(3)
    cluster.wait_for_sync()
    (desktop.root / "Drawings/sketch.dwg").rename(desktop.root / "Drawings/plan.dwg")
    time.sleep(2)
    cluster.wait_for_sync()
    for option in ("--dry-run", "--missing-only"):
        result = laptop.run_command("restore", "a/Drawings", "--at", time_millis, option, check=False)
        print(result.stdout)
        check_equal(f"exit code with {option}", result.returncode, 1)


run_scenario(test_taken_name)
