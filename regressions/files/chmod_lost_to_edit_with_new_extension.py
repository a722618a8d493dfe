"""A published chmod 600 is lost to an offline edit that is followed by a new extension.

Control: the edited file keeps its name.
"""
import sys
import time

from harness import check_equal, run_scenario, write_file

IS_CONTROL = sys.argv[1:] == ["control"]


def run_steps(cluster, owner, editor):
    write_file(owner.root / "salaries.txt", b"first")
    (owner.root / "salaries.txt").chmod(0o644)
    cluster.wait_for_sync()
    editor.run_command("pause")
    (owner.root / "salaries.txt").chmod(0o600)
    owner.run_command("wait", "--until", "acknowledged", "--timeout", 60)

    name = "salaries.txt" if IS_CONTROL else "salaries.csv"
    write_file(editor.root / "salaries.txt", b"second")
    time.sleep(3)
    (editor.root / "salaries.txt").rename(editor.root / name)
    time.sleep(4)
    editor.run_command("resume")
    cluster.wait_for_sync()
    time.sleep(5)
    cluster.wait_for_sync()

    for device in cluster.devices:
        check_equal(f"mode of {name} on {device.name}", oct((device.root / name).stat().st_mode & 0o777), "0o600")


run_scenario(run_steps)
