"""The page's "Undo delete" must restore only the files that its dialog lists and that stay ticked.

Promise: docs/daily-use.md ("Undo delete ... then confirm the list"); the dialog says "Untick what should stay deleted".

Steps: a user deletes `Drawings/Current` (130 files) and `Drawings/Rejected` (20 files). A colleague renames `Drawings` to `Tender`,
and creates a new `Drawings/Rejected` with the same file names. The script sends the dialog's requests, and ticks only `Current`.

Expected: "Restore 130 files" restores those of `Current`.
Got: the dialog has no row for `Rejected`, and its 20 files return too, on every device.

With `--control` the new files have other names.
"""
from harness import *

IS_CONTROL = "--control" in sys.argv


def wait_for_restore(cluster, device, status):
    while not status["is_done"]:
        status = device.call_api("GET", "restore", id=status["id"])
    cluster.wait_for_sync()


def delete_drawings(cluster, user, colleague):
    """Returns the parameters of the notice's requests."""
    for directory, file_count in (("Current", 130), ("Rejected", 20), ("Notes", 1)):
        for index in range(file_count):
            write_file(user.root / f"Drawings/{directory}/{index}.dwg", f"{directory} {index}".encode())
    cluster.wait_for_sync()
    for directory in ("Current", "Rejected"):
        shutil.rmtree(user.root / "Drawings" / directory)
    cluster.wait_for_sync()
    (notice,) = colleague.call_api("GET", "status")["mass_deletes"]
    return {"time_millis": notice["restore_time_millis"], "delete_count": notice["delete_count"]}


def confirm_dialog(cluster, user, parameters, preview):
    """Unticks every row except `Current`, and confirms."""
    print(preview)
    omitted = [tree for tree in preview["trees"] if tree["name"] != "Current"]
    confirmed_count = preview["file_count"] - sum(tree["file_count"] for tree in omitted)
    previous_paths = set(read_tree(user.root))
    status = user.call_api("POST", "mass-deletes/undo", omit="/".join(tree["name"] for tree in omitted), **parameters)
    wait_for_restore(cluster, user, status)
    for device in cluster.devices:
        check_equal(f"restored file count on {device.name}", len(set(read_tree(device.root)) - previous_paths), confirmed_count)


def test_reused_name(cluster, user, colleague):
    parameters = delete_drawings(cluster, user, colleague)
    (colleague.root / "Drawings").rename(colleague.root / "Tender")
    time.sleep(3)
    cluster.wait_for_sync()
    for index in range(20):
        write_file(colleague.root / f"Drawings/Rejected/{'new' if IS_CONTROL else ''}{index}.dwg", f"new {index}".encode())
    cluster.wait_for_sync()
    confirm_dialog(cluster, user, parameters, user.call_api("GET", "mass-deletes/preview", **parameters))


run_scenario(test_reused_name)
