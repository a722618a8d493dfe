"""A restored backup of a home, whose queued changes were all published after the backup, must change no file or mode.

The restored device merges a checkpoint. With `control`, it reads the log instead.
"""
from harness import *

QUEUED_COMMANDS = (
    "echo first >edited.txt; echo new >Old/new.txt",
    "echo second >edited.txt; chmod 700 Old; mv source.txt target.txt",
)
LATER_COMMAND = "rm -r Old; echo later >target.txt; chmod 600 private.txt"


def read_entries(device):
    return {path: (content, oct((device.root / path).stat().st_mode & 0o777))
            for path, content in read_tree(device.root, include_directories=True).items() if not path.startswith("Import")}


def run_shell(device, command):
    subprocess.run(command, shell=True, check=True, cwd=device.root)
    time.sleep(3.5)


def cause_checkpoint(cluster, device):
    """Imports more files on `device` than the 4,096 changes after which a checkpoint is due."""
    def count_checkpoints():
        return sum((writer.home / "daemon.log").read_text().count("wrote a checkpoint") for writer in cluster.devices)

    checkpoint_count = count_checkpoints()
    for index in range(4200):
        write_file(device.root / f"Import/{index}.txt", b"")
    cluster.wait_for_sync()
    if not wait_until(lambda: count_checkpoints() > checkpoint_count, 180):
        raise RuntimeError("no checkpoint was written within 180 s")
    time.sleep(2)


def test_restored_home(cluster, office, laptop):
    for path in ("edited.txt", "source.txt", "target.txt", "private.txt", "Old/plan.txt"):
        write_file(office.root / path, path.encode())
    cluster.wait_for_sync()
    laptop.run_command("pause")
    for command in QUEUED_COMMANDS:
        run_shell(laptop, command)
    laptop.stop_daemon()
    backup_directory = cluster.temporary_directory / "backup"
    subprocess.run(["cp", "-a", laptop.home, backup_directory], check=True)
    cluster.start_nodes()
    run_shell(laptop, LATER_COMMAND)
    laptop.run_command("resume")
    cluster.wait_for_sync()
    if "control" not in sys.argv:
        cause_checkpoint(cluster, office)
    expected_entries = read_entries(office)

    laptop.stop_daemon()
    shutil.rmtree(laptop.home)
    backup_directory.rename(laptop.home)
    cluster.start_nodes()
    laptop.run_command("resume")
    cluster.wait_for_sync()
    for device in (office, laptop):
        check_equal(f"entries of {device.name}", read_entries(device), expected_entries)


run_scenario(test_restored_home)
