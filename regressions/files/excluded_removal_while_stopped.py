"""Removing an excluded directory deletes nothing elsewhere, also if no daemon ran while it was excluded."""
from harness import *

is_control = "control" in sys.argv[1:]


def run_removal(cluster: Cluster, laptop: Device, desktop: Device) -> None:
    files = {f"Photos/site{index}.jpg": f"photo {index}".encode() for index in range(5)}
    for path, content in files.items():
        write_file(desktop.root / path, content)
    cluster.wait_for_sync()
    laptop.stop_daemon()
    laptop.run_command("folder", "selection", "add", "a", "--exclude", "Photos")
    shutil.rmtree(laptop.root / "Photos")
    if is_control:
        cluster.start_nodes()
        cluster.wait_for_sync()
    laptop.run_command("folder", "selection", "remove", "a", "Photos")
    cluster.start_nodes()
    cluster.wait_for_sync()
    check_equal("files on the desktop", read_tree(desktop.root), files)


run_scenario(run_removal)
