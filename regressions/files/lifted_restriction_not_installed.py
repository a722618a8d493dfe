"""A file that was owner-only gets its author's later mode, also if that arrives together with new content."""
from harness import *

is_control = "control" in sys.argv[1:]


def run_release(cluster: Cluster, laptop: Device, desktop: Device) -> None:
    document = laptop.root / "offer.txt"
    write_file(document, b"draft")
    cluster.wait_for_sync()
    document.chmod(0o600)
    cluster.wait_for_sync()
    saved = laptop.root / "offer.tmp"
    if is_control:
        document.chmod(0o644)
        cluster.wait_for_sync()
    write_file(saved, b"final")
    saved.rename(document)
    cluster.wait_for_sync()
    check_equal("content", read_file(desktop.root / "offer.txt"), b"final")
    check_equal("mode", oct((desktop.root / "offer.txt").stat().st_mode & 0o777), "0o644")


os.umask(0o022)
run_scenario(run_release)
