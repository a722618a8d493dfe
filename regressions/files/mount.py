"""Applications get the results of a full working copy through `flette mount`, or a refusal that changes nothing."""
import errno
import io
import mmap
import shutil
import tarfile

from harness import *


def get_error_number(action):
    try:
        action()
    except OSError as error:
        return errno.errorcode[error.errno]
    return None


def start_mount(device, mount_point):
    process = subprocess.Popen([os.environ["FLETTE_BINARY"], "mount", "a", mount_point, "--home", device.home],
                               stdout=subprocess.PIPE, text=True)
    check_equal("message", process.stdout.readline(), f"a is mounted at {mount_point}\n")
    return process


def has_request_to_itself(process, duration_seconds):
    """A process that is killed during such a request never ends."""
    thread_id = sorted(map(int, os.listdir(f"/proc/{process.pid}/task")))[1]
    with open(f"/proc/{process.pid}/task/{thread_id}/wchan", "rb", buffering=0) as wait_channel:
        return wait_until(lambda: os.pread(wait_channel.fileno(), 64, 0) == b"request_wait_answer", duration_seconds, 0)


def check_listing(mount, laptop, desktop):
    def describe_tree(root):
        return {str(path.relative_to(root)): (path.lstat().st_mode, path.is_file() and path.stat().st_size,
                                              path.is_file() and path.stat().st_mtime_ns)
                for path in root.rglob("*") if ".flette" not in path.parts}

    check_equal("listing", describe_tree(mount), describe_tree(desktop.root))
    check_equal("files after the listing", read_tree(laptop.root), {})
    indexer = shutil.copy("/bin/cat", mount.parent / "tracker-extract-3")
    check_equal("exit code of an indexer", subprocess.run([indexer, mount / "read/0"]).returncode, 1)
    check_equal("files after the indexer", read_tree(laptop.root), {})


def check_reads(cluster, mount, desktop):
    archive = subprocess.check_output(["tar", "--sparse", "-cf", "-", "-C", mount, "read/1"])
    with tarfile.open(fileobj=io.BytesIO(archive)) as files:
        check_equal("archived file", files.extractfile("read/1").read() == read_file(desktop.root / "read/1"), True)
    check_equal("files that are read", read_tree(mount / "read") == read_tree(desktop.root / "read"), True)
    with open(mount / "read/0", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[:6] = b"mapped"
    check_equal("save through a mapping", wait_until(lambda: read_file(desktop.root / "read/0")[:6] == b"mapped"), True)

    old, new = read_file(desktop.root / "read/2"), os.urandom(900_000)
    with open(mount / "read/2", "rb", buffering=0) as file:
        prefix = file.read(10)
        write_file(desktop.root / "read/2", new)
        cluster.wait_for_sync()
        check_equal("second open of a replaced file", get_error_number((mount / "read/2").read_bytes), "EBUSY")
        (mount / "read/2").stat()
        check_equal("the open version stays whole", prefix + file.readall() == old, True)
    check_equal("the new version is whole", read_file(mount / "read/2") == new, True)


def check_changes(cluster, mount, laptop, desktop):
    expected = mount.parent / "expected"
    shutil.copytree(desktop.root, expected, symlinks=True, ignore=shutil.ignore_patterns(".flette"))
    for directory in ("move", "remove"):
        read_file(mount / directory / "0")
    for root in (expected, mount):
        subprocess.run("""mv move moved && cp -r moved copy && rm -r remove && mv edit/0 edit/renamed
                       echo more >> edit/1 && chmod 600 edit/2 && rm edit/sub/0 && mv empty/sub empty/other
                       mkdir -p new/sub && echo new > new/sub/ø && ln -s sub new/link && rsync -a sync/ synced/
                       cat edit/sub/1 > edit/sub/tmp && echo save >> edit/sub/tmp && mv edit/sub/tmp edit/sub/1""",
                       shell=True, cwd=root, check=True)
        with open(root / "edit/sub/2", "rb") as file:
            (root / "edit/sub/2").unlink()
            check_equal("size of a deleted open file", len(file.read()), 300_000)
    check_equal("rmdir with absent files", get_error_number((mount / "absent").rmdir), "ENOTEMPTY")
    cluster.wait_for_sync()
    actual_tree, expected_tree = read_tree(desktop.root, True), read_tree(expected, True)
    check_equal("differing paths", sorted(path for path in {*actual_tree, *expected_tree}
                                          if actual_tree.get(path, 0) != expected_tree.get(path, 0)), [])
    check_equal("conflicts", desktop.list_conflict_paths(), [])

    (mount / "absent/0").write_bytes(b"unseen")
    write_file(mount / "absent/tmp", b"unseen")
    (mount / "absent/tmp").rename(mount / "absent/1")
    cluster.wait_for_sync()
    check_equal("saves over absent files", desktop.list_conflict_paths(), ["absent/0", "absent/1"])

    laptop.run_command("pause")
    check_equal("offline open", get_error_number((mount / "absent/2").read_bytes), "EIO")
    check_equal("offline listing", sorted(os.listdir(mount / "absent/sub")), ["0", "1", "2"])
    laptop.stop_daemon()
    check_equal("local file without a daemon", read_file(mount / "new/sub/ø"), b"new\n")
    check_equal("listing without a daemon", get_error_number(lambda: os.listdir(mount / "absent")), "EIO")


def run_mount(cluster, laptop, desktop):
    laptop.run_command("folder", "on-demand", "a")
    for directory in ("read", "move", "remove", "edit", "absent", "sync", "empty"):
        for name in ("0", "1", "2", "sub/0", "sub/1", "sub/2"):
            write_file(desktop.root / directory / name, os.urandom(300_000))
    (desktop.root / "link").symlink_to("read")
    (desktop.root / "read/sub/0").chmod(0o500)
    cluster.wait_for_sync()

    mount = cluster.temporary_directory / "mount"
    process = start_mount(laptop, mount)
    try:
        check_equal("the mount calls itself", has_request_to_itself(process, 3), False)
        check_listing(mount, laptop, desktop)
        process.kill()
        process.wait()
        time.sleep(1)  # libfuse usually removes the mount by then. Otherwise the next start does.
        process = start_mount(laptop, mount)
        check_reads(cluster, mount, desktop)
        check_changes(cluster, mount, laptop, desktop)
        subprocess.run(["fusermount3", "-u", mount], check=True)
        check_equal("exit code after the unmount", process.wait(10), 0)
    finally:
        process.kill()


os.umask(0o022)
run_scenario(run_mount)
