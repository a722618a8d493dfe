"""A file whose extension was changed offline exists at every time in the history, under one of its names."""
from harness import *

is_control = "control" in sys.argv[1:]


def run_rename(cluster: Cluster, laptop: Device, desktop: Device) -> None:
    write_file(laptop.root / "Site" / "notes.txt", b"first")
    cluster.wait_for_sync()
    if not is_control:
        laptop.run_command("pause")
    (laptop.root / "Site" / "notes.txt").rename(laptop.root / "Site" / "notes.md")
    time.sleep(6)
    restore_millis = int(time.time() * 1000)
    time.sleep(3)
    write_file(laptop.root / "Site" / "notes.md", b"second")
    time.sleep(3)
    laptop.run_command("resume")
    cluster.wait_for_sync()
    print(desktop.run_command("history", "a/Site").stdout, flush=True)
    print(desktop.run_command("restore", "a/Site", "--at", restore_millis, "--remove-new").stdout, flush=True)
    cluster.wait_for_sync()
    check_equal("contents", list(read_tree(laptop.root).values()), [b"first"])


run_scenario(run_rename)
