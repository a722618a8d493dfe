"""A conflict beside a file whose name is not valid Unicode must not stop the folder's deletes."""
import os
import sys
from harness import *

IS_CONTROL = sys.argv[1:] == ["control"]


def test_delete_after_conflict(cluster, laptop, colleague):
    write_file(laptop.root / "site/plan.dwg", b"v1")
    write_file(laptop.root / "other/old.txt", b"old")
    # An archive from Windows can have a Latin-1 name.
    write_file(laptop.root / "site" / ("mal.txt" if IS_CONTROL else os.fsdecode(b"m\xe5l.txt")), b"measures")
    cluster.wait_for_sync()
    laptop.run_command("pause")
    write_file(laptop.root / "site/plan.dwg", b"laptop's edit")
    write_file(colleague.root / "site/plan.dwg", b"colleague's edit")
    colleague.run_command("wait", "--until", "acknowledged")
    laptop.run_command("resume")
    if not wait_until(lambda: list(laptop.root.glob("site/plan.conflict-*"))):
        raise RuntimeError("no conflict copy appeared")
    time.sleep(3)

    (laptop.root / "site/plan.dwg").unlink()
    time.sleep(3)
    (laptop.root / "other/old.txt").unlink()

    check_equal("exit code of the wait", laptop.wait_for_state("acknowledged", 60), 0)
    check_equal("the delete in another directory arrives",
                wait_until(lambda: not (colleague.root / "other/old.txt").exists(), 10), True)


run_scenario(test_delete_after_conflict)
