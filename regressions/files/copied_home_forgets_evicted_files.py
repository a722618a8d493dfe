"""After a move to another disk, the save of an evicted file still replaces the version that it had, and keeps its mode.

Promise: OD10 and docs/on-demand.md ("It replaces the version that you had, also after a rename, and keeps its mode"), BR2 and RC7.
Steps: the laptop reads notes.txt and the owner-only salary.txt, and frees both. Its daemon stops, and `cp -a` moves its home.
It starts, and goes offline. A colleague deletes salary.txt. The laptop saves both files, and reconnects.
Expected: no conflict, and salary.txt has mode 0600 on the desktop.
Got: notes.txt conflicts with the version that it was made from, and salary.txt has mode 0644 on every device.
With --control the daemon only restarts. With --lost-index `state/` is removed instead of the copy.
"""
from harness import *


def test_saves(cluster, laptop, desktop):
    laptop.run_command("folder", "on-demand", "a")
    for name in ("notes.txt", "salary.txt"):
        write_file(desktop.root / name, b"v1")
    (desktop.root / "salary.txt").chmod(0o600)
    cluster.wait_for_sync()
    for name in ("notes.txt", "salary.txt"):
        laptop.run_command("open", f"a/{name}", "--no-launch")
        check_equal(f"content of {name}", read_file(laptop.root / name), b"v1")
    laptop.run_command("free", "a")
    laptop.stop_daemon()
    if "--lost-index" in sys.argv:
        shutil.rmtree(laptop.home / "state")
    elif "--control" not in sys.argv:
        former_home = laptop.home.rename(cluster.temporary_directory / "former")
        subprocess.run(["cp", "-a", former_home, laptop.home], check=True)
    cluster.start_nodes()
    cluster.wait_for_sync()
    laptop.run_command("pause")
    (desktop.root / "salary.txt").unlink()
    for name in ("notes.txt", "salary.txt"):
        write_file(laptop.root / name, b"v2")
    time.sleep(3)
    laptop.run_command("resume")
    cluster.wait_for_sync()
    check_equal("conflicts", desktop.list_conflict_paths(), [])
    check_equal("mode of salary.txt on the desktop", oct((desktop.root / "salary.txt").stat().st_mode & 0o777), "0o600")


os.umask(0o022)
run_scenario(test_saves)
