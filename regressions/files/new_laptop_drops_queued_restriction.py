"""A queued restriction survives the restore of a working copy on a replacement laptop.

Promise: WC1 (owner-only syncs), BR6 (queued work is never dropped). docs/recovery.md: of another device's working copy,
only the "queued renames and deletes are not published".
Steps: a paused laptop runs `chmod 600 salaries.ods` and `chmod 700 Payroll`, and never connects again. Its working copy is
copied with `cp -a` to a replacement laptop that has no index.
Expected: both entries are owner-only on the replacement and on the desktop.
Got: they stay readable by everyone on the desktop. `wait` exits with 0, and no status names them.
Control: the laptop resumes before the copy.
"""
import sys
from harness import *

IS_CONTROL = sys.argv[-1] == "control"
MODES_BY_PATH = {"salaries.ods": 0o600, "Payroll": 0o700}


def test_restore_on_replacement(cluster, laptop, desktop, replacement):
    write_file(desktop.root / "salaries.ods", b"salaries")
    write_file(desktop.root / "Payroll/march.ods", b"march")
    cluster.wait_for_sync()
    replacement.stop_daemon()
    laptop.run_command("pause")
    for path, mode in MODES_BY_PATH.items():
        (laptop.root / path).chmod(mode)
    if not wait_until(lambda: "a: files 2, queued 2" in laptop.run_command("status").stdout, 20):
        raise RuntimeError(f"expected 2 queued changes: {laptop.get_status()}")
    if IS_CONTROL:
        laptop.run_command("resume")
        laptop.run_command("wait", "--until", "acknowledged")
    laptop.stop_daemon()
    shutil.rmtree(replacement.root)
    shutil.rmtree(replacement.home / "state")
    subprocess.run(["cp", "-a", laptop.root, replacement.root], check=True)
    cluster.devices.remove(laptop)
    cluster.start_nodes()
    cluster.wait_for_sync()
    cluster.wait_for_sync()
    for device in (replacement, desktop):
        check_equal(f"{device.name}: modes", {path: oct((device.root / path).stat().st_mode & 0o777) for path in MODES_BY_PATH},
                    {path: oct(mode) for path, mode in MODES_BY_PATH.items()})


run_scenario(test_restore_on_replacement, device_count=3)
