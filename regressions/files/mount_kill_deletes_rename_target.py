"""A mount that is killed inside a rename over an open file must not delete that file. Needs fuse3 and strace.

Promise: docs/on-demand.md: a crash of the mount loses nothing.
Steps: libfuse first renames an open target to a hidden name. strace kills the mount at the second rename of the target, or at
the rename of the source.
Expected: the working copy has the target, with its old or its new content. The delete of an open file, in contrast, is in the
working copy when its system call returns, so that no crash can undo it.
"""
from harness import *
from mount_harness import mount_folder


def check_deletes(laptop):
    with mount_folder(laptop) as mount_point:
        for name in ("deleted", "d/e/deleted"):
            write_file(mount_point / name, b"deleted")
            with open(mount_point / name, "rb") as file:
                (mount_point / "new").stat()
                (mount_point / name).unlink()
                check_equal(f"{name} in the working copy", read_file(laptop.root / name), None)
                check_equal(f"content of the open {name}", file.read(), b"deleted")


def test_kill(cluster, laptop):
    laptop.run_command("folder", "on-demand", "a")
    write_file(laptop.root / "plan", b"old")
    write_file(laptop.root / "new", b"new")
    cluster.wait_for_sync()
    check_deletes(laptop)
    mount_point = cluster.temporary_directory / "mount"
    command = ["strace", "-f", "-qq", "-o", os.devnull, "-e", "trace=rename,renameat,renameat2",
               "-e", "inject=rename:signal=KILL:when=2", "-e", "inject=renameat,renameat2:signal=KILL",
               os.environ["FLETTE_BINARY"], "mount", "a", mount_point, "--home", laptop.home]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as mount:
        try:
            if "is mounted" not in mount.stdout.readline():
                raise RuntimeError("flette mount did not start")
            with contextlib.suppress(OSError), open(mount_point / "plan", "rb"):
                (mount_point / "new").rename(mount_point / "plan")
                raise RuntimeError("the mount was not killed")
        finally:
            subprocess.run(["fusermount3", "-u", "-z", mount_point], check=False)
    check_equal("the target exists", read_file(laptop.root / "plan") in (b"old", b"new"), True)


run_scenario(test_kill, device_count=1)
