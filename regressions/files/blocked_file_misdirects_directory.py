"""A blocked file affects only its own path, also if a colleague renames its directory and uses the name again.

Promise: WC33, BR8 and CO4; docs/working-copy.md, Renames: whatever is created in the old `Draft` more than 1 s after the
rename has arrived stays there.

Arguments: `create` (default) or `rename`; then optionally `control`, which leaves the unreadable file out.

Steps: Draft/plan.dwg is synced. The laptop has a new file in Draft that its daemon cannot read. A colleague renames Draft to
Issued, and creates a new Draft/plan.dwg. The laptop shows both. 10 s later its user creates Draft/notes.txt, or renames Draft to Next.
Expected: Issued keeps the first drawing and nothing else. The new file, or the new name, belongs to the new Draft.
Got for `create`: notes.txt moves to Issued on both devices.
Got for `rename`: Issued vanishes on both devices, and its drawing is in a conflict with the unrelated one in Next.
"""
from harness import *

is_control = "control" in sys.argv[1:]
is_rename_case = "rename" in sys.argv[1:]
USER_ID = 23456


def write_owned_file(path, content):
    write_file(path, content)
    if os.geteuid() == 0:
        os.chown(path.parent, USER_ID, USER_ID)
        os.chown(path, USER_ID, USER_ID)


def read_synced_tree(device):
    paths = [path for path in device.root.glob("[!.]*/*") if path.name != "private.dat"]
    return {str(path.relative_to(device.root)): read_file(path) for path in paths}


def run_renames(cluster, laptop, desktop):
    write_owned_file(desktop.root / "Draft/plan.dwg", b"issued drawing")
    cluster.wait_for_sync()
    if not is_control:
        os.close(os.open(laptop.root / "Draft/private.dat", os.O_CREAT | os.O_WRONLY, 0))
    time.sleep(5)

    (desktop.root / "Draft").rename(desktop.root / "Issued")
    time.sleep(3)
    write_owned_file(desktop.root / "Draft/plan.dwg", b"next drawing")
    expected = {"Draft/plan.dwg": b"next drawing", "Issued/plan.dwg": b"issued drawing"}
    if not wait_until(lambda: read_synced_tree(laptop) == expected):
        raise RuntimeError(f"the laptop has {read_synced_tree(laptop)}")
    time.sleep(10)

    if is_rename_case:
        (laptop.root / "Draft").rename(laptop.root / "Next")
        expected["Next/plan.dwg"] = expected.pop("Draft/plan.dwg")
    else:
        write_owned_file(laptop.root / "Draft/notes.txt", b"notes")
        expected["Draft/notes.txt"] = b"notes"
    wait_until(lambda: read_synced_tree(desktop) == expected, 15)
    time.sleep(2)
    for device in cluster.devices:
        check_equal(f"tree on {device.name}", read_synced_tree(device), expected)
        check_equal(f"conflicts on {device.name}", device.list_conflict_paths(), [])


run_scenario(run_renames, user_id=USER_ID)
