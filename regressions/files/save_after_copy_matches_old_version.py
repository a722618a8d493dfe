"""After a copied home, a new save is published although an old version had its bytes. Usage: SCRIPT [--control]

Promise: BR4 (later re-creations survive), BR6, BR9, CO4.
Steps: settings.ini has had "units=mm", and now has "units=inch". Sheet.dwg, a copy of a template, was deleted. The laptop has synced all
of that. Its daemon is stopped, and its home is copied with `cp -a`, as to a new disk. Its user then types "units=mm" again, and copies the
template to Sheet.dwg again. The laptop's daemon starts.
Expected: both saves reach the desktop. Got: the laptop overwrites the edit and removes the new file, with no conflict and no warning.
Control: the home is not copied.
"""
from harness import *

is_control = bool({"control", "--control"} & set(sys.argv[1:]))


def test_repeated_content_after_copy(cluster, laptop, desktop):
    saves = {"Sheet.dwg": b"template", "settings.ini": b"units=mm"}
    for path, content in saves.items():
        write_file(desktop.root / path, content)
    cluster.wait_for_sync(120)
    (desktop.root / "Sheet.dwg").unlink()
    write_file(desktop.root / "settings.ini", b"units=inch")
    cluster.wait_for_sync(120)
    time.sleep(2)
    laptop.stop_daemon()
    if not is_control:
        copy = cluster.temporary_directory / "copy"
        subprocess.run(["cp", "-a", laptop.home, copy], check=True)
        shutil.rmtree(laptop.home)
        copy.rename(laptop.home)
    time.sleep(5)
    for path, content in saves.items():
        write_file(laptop.root / path, content)
    cluster.start_nodes()
    cluster.wait_for_sync(120)
    print("status of the laptop:", laptop.get_status())
    for device in cluster.devices:
        check_equal(f"{device.name}: tree", read_tree(device.root), saves)


run_scenario(test_repeated_content_after_copy)
