"""A file that is renamed over another and back to its own name while offline survives a lost index."""
from harness import *

IS_CONTROL = "control" in sys.argv


def test_rename_over_and_back(cluster, laptop, desktop):
    write_file(laptop.root / "Project/draft.txt", b"draft")
    write_file(laptop.root / "Project/plan.txt", b"old plan")
    cluster.wait_for_sync()
    time.sleep(3)

    laptop.run_command("pause")
    (laptop.root / "Project/draft.txt").rename(laptop.root / "Project/plan.txt")
    time.sleep(4)
    (laptop.root / "Project/plan.txt").rename(laptop.root / "Project/draft.txt")
    time.sleep(4)
    laptop.stop_daemon()
    if not IS_CONTROL:
        shutil.rmtree(laptop.home / "state")
    cluster.start_nodes()
    laptop.run_command("resume")
    cluster.wait_for_sync()
    time.sleep(5)
    cluster.wait_for_sync()
    for device in cluster.devices:
        check_equal(f"tree of {device.name}", read_tree(device.root), {"Project/draft.txt": b"draft"})


run_scenario(test_rename_over_and_back)
