"""An owner-only directory that a copied home revives stays owner-only. Usage: SCRIPT [--control]

Promise: WC1, WC2 (a re-created entry keeps its restrictions).
Steps: in a folder with 1,200 directories, Payroll and Contracts get mode 0700. The laptop is paused, queues a save and is stopped.
Its home is copied with `cp -a`, as to a new disk. Its user edits a file in Payroll and adds one to Contracts.
A colleague deletes both directories. The laptop's daemon starts.
Expected: both return with mode 0700. Got: mode 0755 on the desktop, so that its other users can read the files.
Control: the home is not copied.
"""
from harness import *

DIRECTORY_NAMES = ("Office/Payroll", "Office/Contracts")
# The log must be merged before the scan reaches those directories.
PROJECT_COUNT = 600
is_control = bool({"control", "--control"} & set(sys.argv[1:]))


def test_revived_directory(cluster, laptop, desktop):
    for index in range(PROJECT_COUNT):
        write_file(desktop.root / str(index) / "Drawings" / "plan.txt", str(index).encode())
    for name in DIRECTORY_NAMES:
        write_file(desktop.root / name / "2026.txt", name.encode())
    cluster.wait_for_sync(120)
    for name in DIRECTORY_NAMES:
        (laptop.root / name).chmod(0o700)
    cluster.wait_for_sync(120)
    time.sleep(2)
    laptop.run_command("pause")
    write_file(laptop.root / "notes.txt", b"queued save")
    time.sleep(3)
    laptop.stop_daemon()
    if not is_control:
        copy = cluster.temporary_directory / "copy"
        subprocess.run(["cp", "-a", laptop.home, copy], check=True)
        shutil.rmtree(laptop.home)
        copy.rename(laptop.home)
    time.sleep(1)
    expected_tree = {"Office/Contracts/2027.txt": b"confidential file", "Office/Payroll/2026.txt": b"confidential edit"}
    for path, content in expected_tree.items():
        write_file(laptop.root / path, content)
    for name in DIRECTORY_NAMES:
        shutil.rmtree(desktop.root / name)
    desktop.run_command("wait", "--until", "acknowledged", "--timeout", 60)
    cluster.start_nodes()
    laptop.run_command("resume")
    for _ in range(2):
        cluster.wait_for_sync(120)
    for device in cluster.devices:
        check_equal(f"files on {device.name}", {path: read_file(device.root / path) for path in expected_tree}, expected_tree)
        for name in DIRECTORY_NAMES:
            check_equal(f"mode of {name} on {device.name}", oct((device.root / name).stat().st_mode & 0o777), "0o700")


os.umask(0o022)
run_scenario(test_revived_directory)
