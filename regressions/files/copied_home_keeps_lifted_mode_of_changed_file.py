"""A copied home installs a colleague's removal of a permission, also for a file that it has changed. Usage: SCRIPT [--control]

Promise: WC1 (executable, read-only and owner-only sync).
Steps: three files are owner-only everywhere. The paused laptop queues an edit of one and a rename of another. Its daemon is stopped, its home
is copied with `cp -a`, and its user edits the third. A colleague gives all three mode 0644. The laptop's daemon starts.
Expected: mode 0644 everywhere. Got: the laptop keeps 0600 on all three, and the third becomes owner-only on the desktop again.
Control: the home is not copied.
"""
from harness import *

is_control = bool({"control", "--control"} & set(sys.argv[1:]))


def test_lifted_mode(cluster, laptop, desktop):
    for name in ("queued.txt", "source.txt", "later.txt"):
        write_file(desktop.root / name, name.encode())
        (desktop.root / name).chmod(0o600)
    cluster.wait_for_sync(120)
    time.sleep(2)
    laptop.run_command("pause")
    write_file(laptop.root / "queued.txt", b"queued edit")
    (laptop.root / "source.txt").rename(laptop.root / "target.txt")
    time.sleep(5)
    laptop.stop_daemon()
    if not is_control:
        copy = cluster.temporary_directory / "copy"
        subprocess.run(["cp", "-a", laptop.home, copy], check=True)
        shutil.rmtree(laptop.home)
        copy.rename(laptop.home)
    time.sleep(1)
    write_file(laptop.root / "later.txt", b"later edit")
    for path in desktop.root.glob("*.txt"):
        path.chmod(0o644)
    desktop.run_command("wait", "--until", "acknowledged", "--timeout", 60)
    cluster.start_nodes()
    laptop.run_command("resume")
    for _ in range(2):
        cluster.wait_for_sync(120)
    for device in cluster.devices:
        modes_by_name = {path.name: oct(path.stat().st_mode & 0o777) for path in sorted(device.root.glob("*.txt"))}
        check_equal(f"modes on {device.name}", modes_by_name, dict.fromkeys(("later.txt", "queued.txt", "target.txt"), "0o644"))


os.umask(0o022)
run_scenario(test_lifted_mode)
