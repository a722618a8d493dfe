"""A save of a loaded lockless document conflicts with an unread version, also if it first renames that to a backup."""
from harness import *

is_control = "control" in sys.argv[1:]


def run_save(cluster: Cluster, laptop: Device, desktop: Device) -> None:
    document = laptop.root / "house.skp"
    write_file(document, b"first")
    cluster.wait_for_sync()
    document.read_bytes()
    write_file(desktop.root / "house.skp", b"colleague")
    cluster.wait_for_sync()
    # SketchUp names its backup "house~.skp" on macOS, and "house.skb" on Windows.
    document.rename(laptop.root / ("house.skb" if is_control else "house~.skp"))
    time.sleep(4)
    write_file(document, b"laptop")
    cluster.wait_for_sync()
    print(read_tree(desktop.root), flush=True)
    check_equal("conflicts", desktop.list_conflict_paths(), ["house.skp"])


run_scenario(run_save)
