"""A restore makes a file readable that was restricted after the restored time. Usage: SCRIPT deleted|renamed|extension [control]

Promise (docs/history.md): "A restore into the working copy lifts no owner-only restriction, even one that was set after the restored time."
Steps: Office has salaries.xlsx and Contracts/kari.pdf. After a milestone and time T, a user runs `chmod 600` and `chmod 700` on them.
`deleted`: both are then deleted, and `restore Office --milestone` runs. `renamed`: both are renamed instead.
`extension`: salaries.xlsx is renamed to salaries.old before its chmod, and `restore Office --at T --remove-new` runs.
Expected: salaries.xlsx and Contracts are owner-only on every device.
Got: exit code 0 and no warning. salaries.xlsx has mode 644 on every device, and Contracts 755 (except with `extension`).
Control: `restore Office --at T --remove-new`, and no extension changes.
"""
import os
import shutil
import sys
import time

from harness import check_equal, read_file, run_scenario, write_file

VARIANT = sys.argv[1]
IS_CONTROL = sys.argv[-1] == "control"


def run_restore(cluster, author, _):
    office = author.root / "Office"
    file_path, directory = office / "salaries.xlsx", office / "Contracts"
    write_file(file_path, b"salaries")
    write_file(directory / "kari.pdf", b"contract")
    cluster.wait_for_sync()
    author.run_command("milestone", "create", office, "January", "--keep", "1y")
    time.sleep(2)
    time_millis = int(time.time() * 1000)
    time.sleep(1)

    if VARIANT == "extension":
        file_path = file_path.rename(office / ("old.xlsx" if IS_CONTROL else "salaries.old"))
        cluster.wait_for_sync()
    file_path.chmod(0o600)
    directory.chmod(0o700)
    cluster.wait_for_sync()
    if VARIANT == "deleted":
        file_path.unlink()
        shutil.rmtree(directory)
    elif VARIANT == "renamed":
        file_path.rename(office / "old.xlsx")
        directory.rename(office / "Old contracts")
    cluster.wait_for_sync()

    options = ["--at", time_millis, "--remove-new"] if IS_CONTROL or VARIANT == "extension" else ["--milestone", "January"]
    result = author.run_command("restore", office, *options)
    print(f"{result.stdout}{result.stderr}")
    cluster.wait_for_sync()
    for device in cluster.devices:
        check_equal(f"{device.name}: restored content", read_file(device.root / "Office/salaries.xlsx"), b"salaries")
        for path, expected_mode in (("Office/salaries.xlsx", "0o600"), ("Office/Contracts", "0o700")):
            check_equal(f"{device.name}: mode of {path}", oct((device.root / path).stat().st_mode & 0o777), expected_mode)


os.umask(0o022)
run_scenario(run_restore)
