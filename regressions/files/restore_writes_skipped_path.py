"""A confirmed restore must write nothing for a path that its dialog lists as skipped.

Promise: docs/history.md (Local API: with `preview`, a restore "skips each path that the dry run did not list"); HI5, HI6.

Steps: `plan.dwg` has a conflict at the restored time. Later it is deleted with its copy, and `sketch.dwg` is renamed to that name.
`notes.txt` is deleted too. The script sends the requests of "Restore to an earlier time". The dialog lists `plan.dwg` as skipped,
and offers "Restore 1 item", which is `notes.txt`.

Expected: only `notes.txt` appears.
Got: the result says 1 restored and 1 skipped, but `plan.conflict-*.dwg` also appears on every device, with one of the two deleted versions.

With `--control` `plan.dwg` has no conflict.
"""
from harness import *

IS_CONTROL = "--control" in sys.argv


def run_restore(device, **parameters):
    status = device.call_api("POST", "restore", **parameters)
    while not status["is_done"]:
        status = device.call_api("GET", "restore", id=status["id"])
    print(status)
    return status


def test_skipped_conflict(cluster, user, colleague):
    user.run_command("pause")
    write_file(user.root / "notes.txt", b"notes")
    for device in [user] if IS_CONTROL else cluster.devices:
        write_file(device.root / "plan.dwg", device.name.encode())
    time.sleep(2)
    user.run_command("resume")
    cluster.wait_for_sync()
    time_millis = int(time.time() * 1000)
    time.sleep(1)
    for path in read_tree(colleague.root):
        (colleague.root / path).unlink()
    write_file(colleague.root / "sketch.dwg", b"sketch")
    time.sleep(3)
    cluster.wait_for_sync()
    (colleague.root / "sketch.dwg").rename(colleague.root / "plan.dwg")
    time.sleep(2)
    cluster.wait_for_sync()
    preview = run_restore(user, path="", time_millis=time_millis, missing_only="false", dry_run="true")
    check_equal("skipped paths of the preview", [skip["path"] for skip in preview["skipped"]], ["plan.dwg"])
    run_restore(user, preview=preview["id"])
    cluster.wait_for_sync()
    check_equal("tree", read_tree(colleague.root), {"notes.txt": b"notes", "plan.dwg": b"sketch"})


run_scenario(test_skipped_conflict)
