"""`undo --device` must revert a rename of synced files, also if .fletteignore ignores new files in the folder's root.

Promise: docs/history.md, "Undo one device" (a path is skipped only "if it is open or not synced here").
Steps: .fletteignore has `/*`, `!/Site/` and `!/Other/`. d001 deletes Site/notes.md, and later renames Site/notes.txt to
Site/notes.md. d000 undoes d001.
Expected: exit code 0, and both former files.
Got: exit code 1, "skipped a/Site/notes.md: the path is ignored, or is outside this device's selection". The former
notes.md does not return.

With the argument `recreated`, d001 deletes all of Site, and later creates it again with the draft as notes.md.
With the last argument `control`, there is no .fletteignore.
"""
from harness import *

IS_CONTROL = "control" in sys.argv[1:]
FORMER_TREE = {"notes.txt": b"draft", "notes.md": b"minutes"}


def test_undo_with_ignored_root(cluster, office, laptop):
    for name, content in FORMER_TREE.items():
        write_file(laptop.root / "Site" / name, content)
    write_file(laptop.root / "Other/plan.dwg", b"plan")
    cluster.wait_for_sync()
    if not IS_CONTROL:
        write_file(office.root / ".fletteignore", b"/*\n!/Site/\n!/Other/\n")
    cluster.wait_for_sync()
    time.sleep(1)
    since_millis = int(time.time() * 1000)
    time.sleep(1)
    if "recreated" in sys.argv[1:]:
        shutil.rmtree(laptop.root / "Site")
        cluster.wait_for_sync()
        write_file(laptop.root / "Site/notes.md", FORMER_TREE["notes.txt"])
    else:
        (laptop.root / "Site/notes.md").unlink()
        cluster.wait_for_sync()
        (laptop.root / "Site/notes.txt").rename(laptop.root / "Site/notes.md")
    cluster.wait_for_sync()

    result = office.run_command("undo", "a", "--device", laptop.name, "--since", since_millis, check=False)
    print(result.stdout, result.stderr)
    cluster.wait_for_sync()
    check_equal("exit code of the undo", result.returncode, 0)
    for device in cluster.devices:
        check_equal(f"Site on {device.name}", read_tree(device.root / "Site"), FORMER_TREE)


run_scenario(test_undo_with_ignored_root)
