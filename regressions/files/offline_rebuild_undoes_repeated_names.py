"""Changes that a user makes during an offline rebuild are published as made, also if a name was used before.

Promise: BR2, BR4 (later re-creations survive), BR6, CO4, WC12, WC21, WC37.
Steps: the directory Export was deleted, and Draft was renamed to Final; all is synced. The paused laptop's working copy is moved to
another disk (`cp -a`), and its daemon starts and finishes hashing. Its user then runs `mkdir Export`, `mv Final Draft` and
`mv Site Survey`, and edits Survey/notes.txt. The laptop resumes. No other device changes anything.
Expected: both devices have the laptop's tree. Got: Export is removed, Draft is Final again, and the edit conflicts with its predecessor.
With `concurrent_edit`, the user only renames a file, which a colleague edits. The edit stays at the old name, and the new name keeps
the replaced version without a conflict.
The control only restarts the daemon.
"""
from harness import *

is_control = "control" in sys.argv[1:]
has_concurrent_edit = "concurrent_edit" in sys.argv[1:]


def test_changes_during_rebuild(cluster, laptop, colleague):
    root = laptop.root
    (root / "Export").mkdir()
    write_file(root / "Draft" / "plan.dwg", b"plan")
    write_file(root / "Site" / "notes.txt", b"notes")
    cluster.wait_for_sync()
    (root / "Export").rmdir()
    (root / "Draft").rename(root / "Final")
    time.sleep(2)
    cluster.wait_for_sync()

    laptop.run_command("pause")
    laptop.stop_daemon()
    if not is_control:
        subprocess.run(["cp", "-a", root, root.with_name("copy")], check=True)
        shutil.rmtree(root)
        root.with_name("copy").rename(root)
    cluster.start_nodes()
    if not is_control and not wait_until(lambda: "being compared" in str(laptop.get_status()["problems"])):
        raise RuntimeError(f"no rebuild has started: {laptop.get_status()}")
    time.sleep(8)
    if has_concurrent_edit:
        (root / "Site" / "notes.txt").rename(root / "Site" / "minutes.txt")
        write_file(colleague.root / "Site" / "notes.txt", b"edited notes")
        time.sleep(3)
        expected = read_tree(root, include_directories=True) | {"Site/minutes.txt": b"edited notes"}
    else:
        (root / "Export").mkdir()
        (root / "Final").rename(root / "Draft")
        (root / "Site").rename(root / "Survey")
        time.sleep(3)
        write_file(root / "Survey" / "notes.txt", b"edited notes")
        time.sleep(3)
        expected = read_tree(root, include_directories=True)

    laptop.run_command("resume")
    cluster.wait_for_sync(120)
    for device in (laptop, colleague):
        check_equal(f"tree of {device.name}", read_tree(device.root, include_directories=True), expected)


run_scenario(test_changes_during_rebuild)
