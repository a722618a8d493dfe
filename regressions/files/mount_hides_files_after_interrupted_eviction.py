"""After a crash during an eviction, the mount must show the evicted files, or fail. Needs fuse3.

Promise: docs/on-demand.md: the mount shows every file, and opening one downloads it; README.md: no version is lost
silently.
Steps: the laptop's daemon is killed while `flette free` evicts Logs, and starts again. As soon as the mount answers, a
program appends a line to evicted files, as `>>` does (`append`), or `mv` moves Logs out of the folder (`move_out`).
Expected: each file has both lines; each file is outside or still in the folder.
Got: until the start's scan reaches them, the mount reports the evicted files as missing. The program creates them, and
the new line alone conflicts with the former one. `mv` does not copy them, and then deletes them on every device.
Control: the daemon is killed after the eviction.
"""
import contextlib

from harness import *

IS_CONTROL = sys.argv[-1] == "control"
IS_MOVE = "move_out" in sys.argv[1:]
FILE_COUNT = 1500
OTHER_FILE_COUNT = 6000
APPEND_COUNT = 40


@contextlib.contextmanager
def mount_folder(device):
    """Yields the mount point of folder `a`, and removes the mount afterwards."""
    mount_point = device.cluster.temporary_directory / "mount"
    process = subprocess.Popen([os.environ["FLETTE_BINARY"], "mount", "a", mount_point, "--home", device.home],
                               stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    try:
        if "is mounted" not in process.stdout.readline():
            raise RuntimeError("flette mount did not start")
        yield mount_point
    finally:
        subprocess.run(["fusermount3", "-u", "-z", mount_point], check=False)
        process.kill()
        process.wait()


def try_append(path):
    try:
        with open(path, "ab") as file:
            file.write(b"new\n")
        return True
    except OSError:
        return False


def can_list(directory):
    try:
        os.listdir(directory)
        return True
    except OSError:
        return False


def test_restart(cluster, laptop, desktop):
    laptop.run_command("folder", "on-demand", "a")
    names = [f"{index}.csv" for index in range(FILE_COUNT)]
    for name in names:
        write_file(laptop.root / "Project/Site/Logs" / name, b"old\n")
    for index in range(OTHER_FILE_COUNT):
        write_file(laptop.root / f"Drawings{index % 2000}/{index}.dwg", b"%d" % index)
    cluster.wait_for_sync(180)
    local_directory = laptop.root / "Project/Site/Logs"
    write_file(local_directory / "open.tmp", b"keeps the directory")
    with mount_folder(laptop) as mount_point:
        eviction = subprocess.Popen([os.environ["FLETTE_BINARY"], "free", local_directory, "--home", laptop.home])
        if IS_CONTROL:
            eviction.wait()
        wait_until(lambda: len(os.listdir(local_directory)) <= FILE_COUNT - APPEND_COUNT, 60, 0.001)
        laptop.stop_daemon(signal.SIGKILL)
        eviction.wait()
        evicted_names = [name for name in names if not (local_directory / name).exists()][-APPEND_COUNT:]
        start = subprocess.Popen([os.environ["FLETTE_BINARY"], "cluster", "up", cluster.directory])
        outside = cluster.temporary_directory / "outside"
        if IS_MOVE:
            wait_until(lambda: can_list(mount_point / "Project/Site/Logs"), 60, 0.005)
            print("exit code of mv:", subprocess.run(["mv", mount_point / "Project/Site/Logs", outside]).returncode)
        for name in [] if IS_MOVE else evicted_names:
            if not wait_until(lambda name=name: try_append(mount_point / "Project/Site/Logs" / name), 60, 0.005):
                raise RuntimeError(f"cannot append to {name}")
        start.wait()
    cluster.wait_for_sync()
    if IS_MOVE:
        kept_names = read_tree(outside).keys() | read_tree(desktop.root / "Project/Site/Logs").keys()
        check_equal("files that are neither outside nor in the folder", len(set(names) - kept_names), 0)
        return
    print("conflicts:", desktop.list_conflict_paths())
    contents_by_name = {name: read_file(desktop.root / "Project/Site/Logs" / name) for name in evicted_names}
    check_equal("files without both lines",
                {name: content for name, content in contents_by_name.items() if content != b"old\nnew\n"}, {})


run_scenario(test_restart)
