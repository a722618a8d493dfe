"""A file that was created offline keeps the time of its save if its directory is renamed before the publication."""
from harness import *

is_control = "control" in sys.argv[1:]


def run_rename(cluster: Cluster, laptop: Device, desktop: Device) -> None:
    write_file(laptop.root / "Site" / "plan.dwg", b"plan")
    cluster.wait_for_sync()
    laptop.run_command("pause")
    write_file(laptop.root / "Site" / "Visit" / "notes.txt", b"notes")
    time.sleep(6)
    restore_millis = int(time.time() * 1000)
    time.sleep(3)
    if not is_control:
        (laptop.root / "Site" / "Visit").rename(laptop.root / "Site" / "Monday")
    time.sleep(3)
    laptop.run_command("resume")
    cluster.wait_for_sync()
    print(desktop.run_command("history", "a/Site").stdout, flush=True)
    print(desktop.run_command("restore", "a/Site", "--at", restore_millis, "--remove-new").stdout, flush=True)
    cluster.wait_for_sync()
    check_equal("contents", sorted(read_tree(laptop.root).values()), [b"notes", b"plan"])


run_scenario(run_rename)
