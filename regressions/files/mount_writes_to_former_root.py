"""A save in the mount must reach the folder's present working copy, or fail. Needs fuse3.

Promise: docs/on-demand.md: "A change in it is a change of the working copy"; docs/commands.md: `wait --until
acknowledged` returns once every earlier change is on 10 servers.
Steps: the laptop has the folder mounted. Its user moves the folder to another directory, by `folder leave` and
`folder join` (`rejoin`), or by a copy, an edit of device.conf and `flette reload` (`copy`). The desktop then saves
shared.txt. In the mount, the user reads that, saves plan.txt and creates new.txt.
Expected: the mount has the desktop's version, and both saves reach the desktop; or the calls fail.
Got: all calls succeed, and `wait` exits with 0. The mount shows the old shared.txt, and both saves are only in the
former root, which no daemon syncs.
Control: the folder is mounted after the move.
"""
import contextlib

from harness import *

IS_CONTROL = sys.argv[-1] == "control"
IS_COPY = "copy" in sys.argv[1:]


@contextlib.contextmanager
def mount_folder(device):
    """Yields the mount point of folder `a`, and removes the mount afterwards."""
    mount_point = device.cluster.temporary_directory / "mount"
    process = subprocess.Popen([os.environ["FLETTE_BINARY"], "mount", "a", mount_point, "--home", device.home],
                               stdout=subprocess.PIPE, text=True)
    try:
        if "is mounted" not in process.stdout.readline():
            raise RuntimeError("flette mount did not start")
        yield mount_point
    finally:
        subprocess.run(["fusermount3", "-u", "-z", mount_point], check=False)
        process.kill()
        process.wait()


def move_root(cluster, laptop):
    new_root = cluster.temporary_directory / "larger-disk"
    if IS_COPY:
        subprocess.run(["cp", "-a", laptop.root, new_root], check=True)
        settings = laptop.home / "device.conf"
        lines = [line for line in settings.read_text().splitlines() if not line.startswith("folder.a ")]
        settings.write_text("\n".join([*lines, f"folder.a = {new_root}", ""]))
        laptop.run_command("reload")
    else:
        laptop.run_command("folder", "leave", "a")
        laptop.run_command("folder", "join", "a", new_root, "--on-demand")
    cluster.wait_for_sync()


def test_move(cluster, laptop, desktop):
    laptop.run_command("folder", "on-demand", "a")
    for name in ("plan.txt", "shared.txt"):
        write_file(desktop.root / name, b"first")
    cluster.wait_for_sync()
    for name in ("plan.txt", "shared.txt"):
        laptop.run_command("open", f"a/{name}", "--no-launch")
    if IS_CONTROL:
        move_root(cluster, laptop)
    saved_names = []
    with mount_folder(laptop) as mount_point:
        if not IS_CONTROL:
            move_root(cluster, laptop)
        write_file(desktop.root / "shared.txt", b"second")
        cluster.wait_for_sync()
        # A mount that has ended leaves an empty directory.
        with contextlib.suppress(OSError):
            check_equal("shared.txt in the mount", (mount_point / "shared.txt").read_bytes(), b"second")
            (mount_point / "plan.txt").read_bytes()
            for name in ("plan.txt", "new.txt"):
                (mount_point / name).write_bytes(b"laptop")
                saved_names.append(name)
        cluster.wait_for_sync()
    for name in saved_names:
        check_equal(f"{name} on the desktop", read_file(desktop.root / name), b"laptop")


run_scenario(test_move)
