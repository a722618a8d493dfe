"""`flette wait` must cover a write through a memory mapping in the mount. Needs fuse3.

Promise: docs/working-copy.md: a write through a live memory mapping is captured at each `wait`; docs/on-demand.md:
"The mount stores nothing", and a crash of it loses nothing.
Steps: a program maps a file in the mount and writes to it, without msync. `flette wait --until acknowledged` succeeds.
Expected: the desktop has the write after its `wait --until synced`, unless the mount refuses the mapping.
Got: it has the former bytes. The write is only in the page cache of the mount.
Control: the program maps the file in the working copy.
"""
from harness import *
from mount_harness import mount_folder

IS_CONTROL = sys.argv[1:] == ["control"]
WRITER_PROGRAM = """
import mmap, sys
with open(sys.argv[1], "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
    mapping[:3] = b"new"
    print("written", flush=True)
    sys.stdin.readline()
    mapping[:3] = b"api"
    print("written", flush=True)
    sys.stdin.read()
"""


def test_mapping(cluster, laptop, desktop):
    laptop.run_command("folder", "on-demand", "a")
    write_file(desktop.root / "model.db", b"old" + bytes(8192))
    cluster.wait_for_sync()
    laptop.run_command("open", "a/model.db", "--no-launch")
    with mount_folder(laptop) as mount_point:
        path = (laptop.root if IS_CONTROL else mount_point) / "model.db"
        with subprocess.Popen([sys.executable, "-c", WRITER_PROGRAM, path], stdin=subprocess.PIPE,
                              stdout=subprocess.PIPE) as writer:
            if writer.stdout.readline():
                cluster.wait_for_sync()
                check_equal("bytes on the desktop", read_file(desktop.root / "model.db")[:3], b"new")
                writer.stdin.write(b"\n")
                writer.stdin.flush()
                writer.stdout.readline()
                laptop.call_api("GET", "wait/acknowledged", timeout_millis=60_000)
                desktop.wait_for_state("synced")
                check_equal("bytes after a wait through the API", read_file(desktop.root / "model.db")[:3], b"api")


run_scenario(test_mapping)
