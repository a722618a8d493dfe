"""After a copied home, a `chmod 600` applies to a concurrent edit on every device. Usage: SCRIPT [--control]

Promise: WC19 (a `chmod 600` also applies to a concurrent edit), WC1, WC37.
Steps: the laptop's daemon is stopped, and its home is copied with `cp -a`, as to a new disk. A colleague runs `chmod 600` on each file
in Salaries, and saves those in Contracts twice. The laptop's user edits Salaries, and runs `chmod 600` in Contracts. The laptop's daemon starts.
Expected: every file is owner-only on both devices.
Got: the files in Salaries stay readable on the laptop, although every wait succeeds. Depending on timing, those in Contracts stay
readable on the desktop.
Control: the home is not copied.
"""
from harness import *

FILE_COUNT = 100
DIRECTORIES = ("Salaries", "Contracts")
is_control = bool({"control", "--control"} & set(sys.argv[1:]))


def test_chmod_against_edit(cluster, laptop, desktop):
    paths = {directory: [f"{directory}/{index}.txt" for index in range(FILE_COUNT)] for directory in DIRECTORIES}
    all_paths = paths["Salaries"] + paths["Contracts"]
    for path in all_paths:
        write_file(desktop.root / path, b"version 1 of " + path.encode())
    cluster.wait_for_sync(120)
    time.sleep(2)
    laptop.stop_daemon()
    if not is_control:
        copy = cluster.temporary_directory / "copy"
        subprocess.run(["cp", "-a", laptop.home, copy], check=True)
        shutil.rmtree(laptop.home)
        copy.rename(laptop.home)
    time.sleep(3)
    for path in paths["Contracts"]:
        write_file(desktop.root / path, b"version 2 of " + path.encode())
    desktop.run_command("wait", "--until", "acknowledged", "--timeout", 60)
    for device, (restricted_directory, edited_directory) in ((desktop, DIRECTORIES), (laptop, reversed(DIRECTORIES))):
        for path in paths[restricted_directory]:
            (device.root / path).chmod(0o600)
        for path in paths[edited_directory]:
            write_file(device.root / path, b"edit of " + path.encode())
    desktop.run_command("wait", "--until", "acknowledged", "--timeout", 60)
    cluster.start_nodes()
    for _ in range(2):
        cluster.wait_for_sync(120)
    for device in cluster.devices:
        check_equal(f"{device.name}: tree", read_tree(device.root), {path: b"edit of " + path.encode() for path in all_paths})
        for directory in DIRECTORIES:
            readable_count = sum(bool((device.root / path).stat().st_mode & 0o077) for path in paths[directory])
            check_equal(f"{device.name}: readable files in {directory}", readable_count, 0)


os.umask(0o022)
run_scenario(test_chmod_against_edit)
