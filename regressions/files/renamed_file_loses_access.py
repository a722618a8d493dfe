"""A file keeps its local mode through a colleague's rename, also if it is open or its extension changes."""
from harness import *

is_control = "control" in sys.argv[1:]


def run_renames(cluster, first, second):
    for name in ("fees.odt", "salaries.txt"):
        write_file(first.root / name, name.encode())
    cluster.wait_for_sync()
    for name in ("fees.odt", "salaries.txt"):
        (second.root / name).chmod(0o640)
    lock_path = second.root / ".~lock.fees.odt#"
    if not is_control:
        write_file(lock_path, b"lock")
    cluster.wait_for_sync()
    salaries_name = "wages.txt" if is_control else "salaries.csv"
    (first.root / "fees.odt").rename(first.root / "rates.odt")
    (first.root / "salaries.txt").rename(first.root / salaries_name)
    cluster.wait_for_sync()
    lock_path.unlink(missing_ok=True)
    cluster.wait_for_sync()
    for name in ("rates.odt", salaries_name):
        check_equal(f"mode of {name}", oct((second.root / name).stat().st_mode & 0o777), "0o640")


os.umask(0o022)
run_scenario(run_renames)
