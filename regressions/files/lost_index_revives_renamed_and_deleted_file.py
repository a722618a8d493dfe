"""A queued rename and delete of a file must survive a lost index, also if another file was renamed to its first name."""
from harness import *

IS_CONTROL = sys.argv[1:] == ["control"]


def test_recovered_delete(cluster, laptop, office):
    plan, old_plan, draft = (laptop.root / name for name in ("plan.dwg", "old.dwg", "draft.dwg"))
    write_file(plan, b"obsolete plan")
    write_file(draft, b"new plan")
    cluster.wait_for_sync()
    time.sleep(3)
    laptop.run_command("pause")
    for change in (lambda: plan.rename(old_plan), old_plan.unlink, lambda: draft.rename(plan)):
        change()
        time.sleep(5)
    laptop.stop_daemon()
    if not IS_CONTROL:
        shutil.rmtree(laptop.home / "state")
    cluster.run_command("cluster", "up", cluster.directory, check=False)
    laptop.run_command("resume")
    cluster.wait_for_sync()
    time.sleep(5)
    cluster.wait_for_sync()
    for device in (laptop, office):
        check_equal(f"files on {device.name}", read_tree(device.root), {"plan.dwg": b"new plan"})


run_scenario(test_recovered_delete)
