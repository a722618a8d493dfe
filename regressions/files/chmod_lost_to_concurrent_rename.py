"""A file stays owner-only on the device that restricted it, if an offline colleague changes its extension."""
from harness import *

is_control = "control" in sys.argv[1:]


def run_rename(cluster: Cluster, laptop: Device, desktop: Device) -> None:
    new_name = "rates.txt" if is_control else "salaries.csv"
    write_file(laptop.root / "salaries.txt", b"confidential")
    cluster.wait_for_sync()
    desktop.run_command("pause")
    (laptop.root / "salaries.txt").chmod(0o600)
    laptop.run_command("wait", "--until", "acknowledged")
    (desktop.root / "salaries.txt").rename(desktop.root / new_name)
    time.sleep(3)
    desktop.run_command("resume")
    cluster.wait_for_sync()
    check_equal("files", list(read_tree(laptop.root)), [new_name])
    check_equal("mode", oct((laptop.root / new_name).stat().st_mode & 0o777), "0o600")


os.umask(0o022)
run_scenario(run_rename)
