"""A lock on a file must exclude programs both in the mount and in the working copy. Needs fuse3.

Promise: docs/on-demand.md: the mount shows every file to ordinary applications, and "a change in it is a change of
the working copy". `flette open` and the page start applications in the working copy, so both paths are in use.
Steps: one program has a write transaction in an SQLite database, such as a GeoPackage, at the path that `flette open`
prints. Another process inserts a row through the mount. The first then commits.
Expected: the second gets "database is locked", or both rows are kept.
Got: the second commits, and the first gets an I/O error. Every device then has only the row of the first.
Control: the second process uses the working copy too.
"""
import contextlib
import sqlite3

from harness import *

IS_CONTROL = sys.argv[1:] == ["control"]
INSERT_PROGRAM = """
import sqlite3, sys
sqlite3.connect(sys.argv[1], timeout=1, isolation_level=None).execute("INSERT INTO trees VALUES ('second')")
"""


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


def test_locks(cluster, laptop, desktop):
    laptop.run_command("folder", "on-demand", "a")
    with contextlib.closing(sqlite3.connect(desktop.root / "site.gpkg", isolation_level=None)) as database:
        database.execute("CREATE TABLE trees (name)")
    cluster.wait_for_sync()
    path = laptop.run_command("open", "a/site.gpkg", "--no-launch").stdout.strip()
    committed_names = ["first"]
    with mount_folder(laptop) as mount_point:
        with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as database:
            database.execute("BEGIN IMMEDIATE")
            database.execute("INSERT INTO trees VALUES ('first')")
            second = subprocess.run([sys.executable, "-c", INSERT_PROGRAM, path if IS_CONTROL else mount_point / "site.gpkg"],
                                    capture_output=True, text=True)
            print("exit code of the second program:", second.returncode, second.stderr.splitlines()[-1:])
            if second.returncode == 0:
                committed_names.append("second")
            try:
                database.execute("COMMIT")
            except sqlite3.Error as error:
                print("the first commit failed:", error)
                committed_names.remove("first")
    cluster.wait_for_sync()
    with contextlib.closing(sqlite3.connect(f"file:{desktop.root}/site.gpkg?mode=ro", uri=True)) as database:
        names = sorted(name for name, in database.execute("SELECT name FROM trees"))
    check_equal("committed rows on the desktop", names, committed_names)


run_scenario(test_locks)
