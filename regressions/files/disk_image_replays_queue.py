"""A restored disk image does not publish its queued save and rename a second time (needs root and a loop device)."""
from harness import *

is_control = "control" in sys.argv[1:]


def run_program(*arguments):
    subprocess.run([str(argument) for argument in arguments], check=True)


def run_restore(cluster, laptop, desktop):
    if not is_control:
        cluster.run_command("admin", "set-retention", "a", "3s", "--force", "--home", cluster.directory / "admin")
    image, backup, old_home = (cluster.temporary_directory / name for name in ("disk.img", "backup.img", "old_home"))
    laptop.stop_daemon()
    laptop.home.rename(old_home)
    laptop.home.mkdir()
    run_program("mkfs.ext4", "-q", "-J", "size=4", "-N", 2048, "-d", old_home, image, "2G")
    run_program("mount", "-o", "loop", image, laptop.home)
    try:
        cluster.start_nodes()
        write_file(desktop.root / "plan.dwg", b"plan")
        cluster.wait_for_sync(120)
        laptop.run_command("pause")
        write_file(laptop.root / "notes.txt", b"queued save")
        (laptop.root / "plan.dwg").rename(laptop.root / "site.dwg")
        time.sleep(4)
        laptop.stop_daemon()
        run_program("umount", laptop.home)
        run_program("cp", "--sparse=always", image, backup)
        run_program("mount", "-o", "loop", image, laptop.home)
        cluster.start_nodes()
        laptop.run_command("resume")
        cluster.wait_for_sync()

        (desktop.root / "notes.txt").unlink()
        (desktop.root / "site.dwg").rename(desktop.root / "final.dwg")
        # These saves cause checkpoints, after which the servers truncate the log.
        for index in range(10):
            write_file(desktop.root / "journal.txt", f"entry {index}".encode())
            time.sleep(1 if is_control else 4)
        laptop.stop_daemon()
        run_program("umount", laptop.home)
        run_program("mount", "-o", "loop", backup, laptop.home)
        cluster.start_nodes()
        laptop.run_command("resume")
        if not is_control:
            # No record remains that tells a published and deleted file from an unpublished one.
            check_equal("exit code of the wait", laptop.wait_for_state("synced"), 1)
            check_equal("withheld files", laptop.run_command("folder", "withheld", "a").stdout.split(), ["notes.txt"])
            laptop.run_command("folder", "withheld", "a", "--discard")
        cluster.wait_for_sync(90)
        check_equal("files on the laptop", read_tree(laptop.root), read_tree(desktop.root))
        check_equal("files on the desktop", list(read_tree(desktop.root)), ["final.dwg", "journal.txt"])
    finally:
        cluster.run_command("cluster", "down", cluster.directory, check=False)
        subprocess.run(["umount", laptop.home])


run_scenario(run_restore)
