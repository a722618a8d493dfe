"""The rename of a synced entry is published as a rename, also if an ended ignore rule matches the new name.

Promise: CO4, WC12. Only a user's delete of a synced file deletes it elsewhere.
Steps: the rules `Cache/` and `Final*` cover the owner's directory `Cache` and file `Final.txt`. A colleague deletes
.fletteignore, so both are withheld. No rule exists any more. The colleague publishes `Final.pdf`, `Draft/plan.dwg` and
`notes.txt`. The owner then runs, by the argument:
  file       mv Final.pdf Draft/
  directory  mv Draft "Final 2027"
  replaced   mv Final.txt notes.txt, which is published, and 30 s later mv notes.txt minutes.txt
Expected: the colleague has the renamed files.
Got: they are deleted on the colleague's device, and withheld on the owner's. Every `wait` exits with 0.
Control: the owner runs `flette folder withheld --publish` first.
"""
import sys
from harness import *

IS_CONTROL = sys.argv[-1] == "control"
SOURCE_PATH, TARGET_PATH = {
    "file": ("Final.pdf", "Draft/Final.pdf"),
    "directory": ("Draft", "Final 2027"),
    "replaced": ("notes.txt", "minutes.txt"),
}[sys.argv[1]]


def test_rename_of_synced_entry(cluster, owner, colleague):
    write_file(colleague.root / ".fletteignore", b"Cache/\nFinal*\n")
    cluster.wait_for_sync()
    write_file(owner.root / "Cache/index", b"cache")
    write_file(owner.root / "Final.txt", b"the owner's notes")
    cluster.wait_for_sync()
    (colleague.root / ".fletteignore").unlink()
    cluster.wait_for_sync()
    if not wait_until(lambda: owner.get_status()["blocked_count"] == 2):
        raise RuntimeError(f"expected 2 withheld paths: {owner.get_status()}")
    if IS_CONTROL:
        owner.run_command("folder", "withheld", "a", "--publish")
    for path in ("Final.pdf", "Draft/plan.dwg", "notes.txt"):
        write_file(colleague.root / path, f"the colleague's {path}".encode())
    cluster.wait_for_sync()
    if sys.argv[1] == "replaced":
        (owner.root / "Final.txt").rename(owner.root / "notes.txt")
        cluster.wait_for_sync()
        time.sleep(30)
    expected_tree = {path.replace(SOURCE_PATH, TARGET_PATH): content for path, content in read_tree(colleague.root).items()}
    (owner.root / SOURCE_PATH).rename(owner.root / TARGET_PATH)
    time.sleep(3)
    cluster.wait_for_sync()
    check_equal("files on the colleague's device", read_tree(colleague.root), expected_tree)


run_scenario(test_rename_of_synced_entry)
