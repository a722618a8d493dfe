"""A save after a long gap of its lock file conflicts with the version of that gap, unless the application has read it."""
from harness import *

GAP_SECONDS = 5


def run_saves(cluster: Cluster, laptop: Device, desktop: Device) -> None:
    for name, is_reloaded in (("stale.odt", False), ("reopened.odt", True)):
        document = laptop.root / name
        lock = laptop.root / f".~lock.{name}#"
        write_file(document, b"first")
        lock.write_bytes(b"lock")
        cluster.wait_for_sync()
        write_file(desktop.root / name, b"colleague")
        cluster.wait_for_sync()

        lock.unlink()
        time.sleep(GAP_SECONDS)
        cluster.wait_for_sync()
        check_equal("size after the gap", document.stat().st_size, len(b"colleague"))
        lock.write_bytes(b"lock")
        if is_reloaded:
            document.read_bytes()
        write_file(document, b"laptop")
        lock.unlink()
        cluster.wait_for_sync()
    check_equal("conflicts", desktop.list_conflict_paths(), ["stale.odt"])


run_scenario(run_saves)
