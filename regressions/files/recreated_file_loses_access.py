"""A file keeps its local mode if an offline colleague deletes it and saves a new one under its name."""
from harness import *

is_control = "control" in sys.argv[1:]


def run_recreation(cluster, laptop, desktop):
    write_file(desktop.root / "salaries.pdf", b"first")
    cluster.wait_for_sync()
    (laptop.root / "salaries.pdf").chmod(0o640)
    cluster.wait_for_sync()
    desktop.run_command("pause")
    if not is_control:
        (desktop.root / "salaries.pdf").unlink()
    time.sleep(6)
    write_file(desktop.root / "salaries.pdf", b"second")
    time.sleep(2)
    desktop.run_command("resume")
    cluster.wait_for_sync()
    check_equal("content", read_file(laptop.root / "salaries.pdf"), b"second")
    check_equal("mode", oct((laptop.root / "salaries.pdf").stat().st_mode & 0o777), "0o640")


os.umask(0o022)
run_scenario(run_recreation)
