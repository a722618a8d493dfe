"""A file of a re-created directory must not replace a conflict's version that a colleague has renamed meanwhile.

Promise: BR4, BR9, WC22.
Steps: `Current/plan.dwg` is in conflict. The office is paused, and renames `Current` to `Archive`. The laptop copies `Current`
out of the folder, changes `plan.dwg` and `sketch.dxf` there, removes `Current` and copies it back.
Expected: the laptop's former `plan.dwg` is in `Archive`, and the new one in `Current`.
Got: the new one has replaced it in `Archive`, on both devices. `Current` has only `sketch.dxf`.
--control: there is no conflict.
"""
from harness import *

IS_CONTROL = "--control" in sys.argv[1:]


def test_replacement_in_conflict(cluster, office, laptop):
    directory, copy_directory = laptop.root / "Current", cluster.temporary_directory / "copy"
    office.run_command("pause")
    write_file(directory / "plan.dwg", b"plan of the laptop")
    write_file(directory / "sketch.dxf", b"sketch")
    if not IS_CONTROL:
        write_file(office.root / "Current/plan.dwg", b"plan of the office")
    time.sleep(2)
    office.run_command("resume")
    cluster.wait_for_sync()
    time.sleep(2)

    office.run_command("pause")
    (office.root / "Current").rename(office.root / "Archive")
    shutil.copytree(directory, copy_directory)
    write_file(copy_directory / "plan.dwg", b"next plan")
    write_file(copy_directory / "sketch.dxf", b"next sketch")
    time.sleep(2)
    shutil.rmtree(directory)
    shutil.copytree(copy_directory, directory)
    time.sleep(4)
    laptop.run_command("wait", "--until", "acknowledged", "--timeout", 60)
    office.run_command("resume")
    cluster.wait_for_sync()

    for device in cluster.devices:
        tree = read_tree(device.root)
        check_equal(f"{device.name}: the former plan is in {tree}", b"plan of the laptop" in tree.values(), True)
        check_equal(f"{device.name}: Current/plan.dwg", tree.get("Current/plan.dwg"), b"next plan")


run_scenario(test_replacement_in_conflict)
