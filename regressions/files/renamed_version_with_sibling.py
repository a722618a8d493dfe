"""A renamed conflict keeps the version that a concurrent delete of the other one left, also if its renamer returns after the retention."""
from harness import *

is_control = "control" in sys.argv[1:]


def run_absence(cluster, laptop, desktop, office):
    if not is_control:
        cluster.run_command("admin", "set-retention", "a", "3s", "--force", "--home", cluster.directory / "admin")
    write_file(desktop.root / "plan.dwg", b"base")
    cluster.wait_for_sync()
    laptop.run_command("pause")
    write_file(desktop.root / "plan.dwg", b"edit by desktop")
    time.sleep(3)
    write_file(laptop.root / "plan.dwg", b"edit by laptop")
    laptop.run_command("resume")
    cluster.wait_for_sync()
    if read_file(office.root / "plan.dwg") != b"edit by laptop":
        raise RuntimeError("the office does not show the laptop's version as plan.dwg")

    laptop.run_command("pause")
    (laptop.root / "plan.dwg").rename(laptop.root / "site.dwg")
    (office.root / "plan.dwg").unlink()
    # These saves cause checkpoints, after which the servers collect the deleted version.
    for index in range(40):
        write_file(desktop.root / "journal.txt", f"entry {index}".encode())
        time.sleep(4)
        sizes = [version.get("size") for version in desktop.list_versions("a/plan.dwg")]
        if index >= 8 and (is_control or len(b"edit by laptop") not in sizes):
            break
    else:
        raise RuntimeError("the deleted version was not collected within 160 s")
    print("before the return:", read_tree(laptop.root))
    laptop.run_command("resume")
    cluster.wait_for_sync()
    print("history:", [(version.get("device"), version.get("size")) for version in laptop.list_versions("a/site.dwg")])
    for device in cluster.devices:
        print(device.name, read_tree(device.root))
        files = {path: content for path, content in read_tree(device.root).items() if path != "journal.txt"}
        check_equal(f"files on {device.name}", files, {"site.dwg": b"edit by desktop"})


run_scenario(run_absence, device_count=3)
