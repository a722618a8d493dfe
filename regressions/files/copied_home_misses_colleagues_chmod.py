"""A copied home installs the permissions that a colleague changed meanwhile. Usage: SCRIPT [--control]

Promise: WC1 (executable, read-only and owner-only sync), CP3, WC37; docs/working-copy.md: "an entry gets the permissions of its version that it lacks".
Steps: the laptop's daemon is stopped, and its home is copied with `cp -a`, as to a new disk. Its user changes nothing. A colleague makes
the files in Scripts executable and those in Issued read-only, renames Draft to Private, and makes its files owner-only. The laptop's daemon starts.
Expected: the laptop has the same modes as the desktop. Got: Scripts and Issued keep mode 0644, although every wait succeeds.
Control: the home is not copied.
"""
from harness import *

FILE_COUNT = 30
MODES_BY_DIRECTORY = {"Scripts": 0o755, "Issued": 0o444, "Private": 0o600}
is_control = bool({"control", "--control"} & set(sys.argv[1:]))


def test_chmod_during_copy(cluster, laptop, desktop):
    for directory in ("Scripts", "Issued", "Draft"):
        for index in range(FILE_COUNT):
            write_file(desktop.root / directory / f"{index}.txt", f"{directory} {index}".encode())
    cluster.wait_for_sync(120)
    time.sleep(2)
    laptop.stop_daemon()
    if not is_control:
        copy = cluster.temporary_directory / "copy"
        subprocess.run(["cp", "-a", laptop.home, copy], check=True)
        shutil.rmtree(laptop.home)
        copy.rename(laptop.home)
    (desktop.root / "Draft").rename(desktop.root / "Private")
    desktop.run_command("wait", "--until", "acknowledged", "--timeout", 60)
    for directory, mode in MODES_BY_DIRECTORY.items():
        for path in (desktop.root / directory).iterdir():
            path.chmod(mode)
    desktop.run_command("wait", "--until", "acknowledged", "--timeout", 60)
    cluster.start_nodes()
    for _ in range(2):
        cluster.wait_for_sync(120)
    for device in cluster.devices:
        for directory, mode in MODES_BY_DIRECTORY.items():
            file_count = sum(path.stat().st_mode & 0o777 == mode for path in (device.root / directory).iterdir())
            check_equal(f"{device.name}: files with mode {mode:o} in {directory}", file_count, FILE_COUNT)


os.umask(0o022)
run_scenario(test_chmod_during_copy)
