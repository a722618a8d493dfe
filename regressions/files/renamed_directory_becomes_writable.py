"""A read-only directory keeps its local mode if a colleague renames it."""
from harness import *

is_control = "control" in sys.argv[1:]


def run_rename(cluster: Cluster, laptop: Device, desktop: Device) -> None:
    mode = 0o750 if is_control else 0o550
    write_file(desktop.root / "Issued" / "plan.dwg", b"plan")
    cluster.wait_for_sync()
    (laptop.root / "Issued").chmod(mode)
    cluster.wait_for_sync()
    (desktop.root / "Issued").rename(desktop.root / "Issued 2027")
    cluster.wait_for_sync()
    check_equal("mode", oct((laptop.root / "Issued 2027").stat().st_mode & 0o777), oct(mode))


os.umask(0o022)
run_scenario(run_rename)
