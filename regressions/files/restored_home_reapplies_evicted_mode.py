"""A restored home does not give a file that was fetched after the backup the mode of an evicted version.

Promise: CO4, CO18, WC1.
Steps: the laptop frees the owner-only `notes.txt` and `plan.txt`, and its home is backed up. The desktop makes both 0644 and edits them,
and the laptop opens them. With its daemon stopped, the laptop edits `plan.txt`. The backup's `state/` and `.flette` replace the present
ones, as by a restore that keeps the files that the backup lacks.
Expected: every file has mode 0644 on both devices.
Got: the laptop's daemon sets both files to 0600, and publishes that mode with the edit.
Control (--control): the files are 0644 from the start.
"""
from harness import *

NAMES = ("notes.txt", "plan.txt")


def restore_home(cluster, laptop, desktop):
    laptop.run_command("folder", "on-demand", "a")
    for name in NAMES:
        (desktop.root / name).touch(mode=0o644 if "--control" in sys.argv else 0o600)
        write_file(desktop.root / name, f"version 1 of {name}".encode())
    cluster.wait_for_sync()
    for name in NAMES:
        laptop.run_command("open", f"a/{name}", "--no-launch")
    laptop.run_command("free", "a")
    laptop.stop_daemon()
    backup = cluster.temporary_directory / "backup"
    subprocess.run(["cp", "-a", laptop.home, backup], check=True)
    cluster.start_nodes()
    for name in NAMES:
        (desktop.root / name).chmod(0o644)
        write_file(desktop.root / name, f"version 2 of {name}".encode())
    cluster.wait_for_sync()
    for name in NAMES:
        laptop.run_command("open", f"a/{name}", "--no-launch")
    laptop.stop_daemon()
    write_file(laptop.root / "plan.txt", b"version 3")
    shutil.rmtree(laptop.home / "state")
    shutil.rmtree(laptop.root / ".flette")
    subprocess.run(["cp", "-a", "--remove-destination", f"{backup}/.", laptop.home], check=True)
    cluster.start_nodes()
    cluster.wait_for_sync(120)
    for device in (laptop, desktop):
        modes_by_path = {path: oct((device.root / path).stat().st_mode & 0o777) for path in read_tree(device.root)}
        check_equal(f"modes on {device.name}", modes_by_path, dict.fromkeys(modes_by_path, "0o644"))


os.umask(0o022)
run_scenario(restore_home)
