"""Both versions of a conflict in a renamed directory survive its concurrent delete, also after the retention."""
from harness import *

is_control = "control" in sys.argv[1:]


def run_absence(cluster, laptop, desktop):
    if not is_control:
        cluster.run_command("admin", "set-retention", "a", "3s", "--force", "--home", cluster.directory / "admin")
    write_file(desktop.root / "Draft" / "plan.dwg", b"base")
    cluster.wait_for_sync()
    laptop.run_command("pause")
    write_file(laptop.root / "Draft" / "plan.dwg", b"edit by laptop")
    write_file(desktop.root / "Draft" / "plan.dwg", b"edit by desktop")
    laptop.run_command("resume")
    cluster.wait_for_sync()

    laptop.run_command("pause")
    (laptop.root / "Draft").rename(laptop.root / "Final")
    shutil.rmtree(desktop.root / "Draft")
    # These saves cause checkpoints, after which the servers collect the deleted versions.
    for index in range(12):
        write_file(desktop.root / "journal.txt", f"entry {index}".encode())
        time.sleep(4)
    print("history entry count before the return:", len(desktop.list_versions("a/Draft")))
    print("before the return:", read_tree(laptop.root / "Final"))
    laptop.run_command("resume")
    cluster.wait_for_sync()
    time.sleep(25)
    cluster.wait_for_sync()
    for device in cluster.devices:
        check_equal(f"contents of Final on {device.name}", sorted(read_tree(device.root / "Final").values()), [b"edit by desktop", b"edit by laptop"])


run_scenario(run_absence)
