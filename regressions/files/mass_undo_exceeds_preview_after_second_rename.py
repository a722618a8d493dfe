"""The page's "Undo delete" must restore only the files that its dialog lists, also after two renames.

Promise: docs/daily-use.md ("Undo delete ... then confirm the list"); the dialog says "Untick what should stay deleted".
Steps: a user deletes `Drawings/Current` (130 files) and `Drawings/Rejected` (20 files). A colleague renames `Drawings` to `Tender`,
creates a new `Drawings/Rejected` with the same file names, and renames that `Drawings` to `Permit`. The script sends the
dialog's requests, and ticks only `Current`.
Expected: "Restore 130 files" restores those of `Current`.
Got: in some runs, the undo also restores files of the unticked `Rejected`.
Control (--control): the new `Drawings` is not renamed.
"""
from harness import *


def test_second_rename(cluster, user, colleague):
    for directory, file_count in (("Current", 130), ("Rejected", 20), ("Notes", 1)):
        for index in range(file_count):
            write_file(user.root / f"Drawings/{directory}/{index}.dwg", f"{directory} {index}".encode())
    cluster.wait_for_sync()
    for directory in ("Current", "Rejected"):
        shutil.rmtree(user.root / "Drawings" / directory)
    cluster.wait_for_sync()
    (colleague.root / "Drawings").rename(colleague.root / "Tender")
    time.sleep(3)
    cluster.wait_for_sync()
    for index in range(20):
        write_file(colleague.root / f"Drawings/Rejected/{index}.dwg", f"new {index}".encode())
    cluster.wait_for_sync()
    if "--control" not in sys.argv:
        (colleague.root / "Drawings").rename(colleague.root / "Permit")
        cluster.wait_for_sync()
    (notice,) = user.call_api("GET", "mass-deletes")["mass_deletes"]
    check_equal("returned_count of the notice", notice["returned_count"], 0)
    parameters = {"time_millis": notice["restore_time_millis"], "delete_count": notice["delete_count"]}
    preview = user.call_api("GET", "mass-deletes/preview", **parameters)
    omitted_trees = [tree for tree in preview["trees"] if tree["name"] != "Current"]
    confirmed_count = preview["file_count"] - sum(tree["file_count"] for tree in omitted_trees)
    previous_paths = set(read_tree(user.root))
    status = user.call_api("POST", "mass-deletes/undo", omit="/".join(tree["name"] for tree in omitted_trees), **parameters)
    while not status["is_done"]:
        status = user.call_api("GET", "restore", id=status["id"])
    cluster.wait_for_sync()
    for device in cluster.devices:
        check_equal(f"restored file count on {device.name}", len(set(read_tree(device.root)) - previous_paths), confirmed_count)


run_scenario(test_second_rename)
