"""Moving a directory into the copy that has replaced it removes none of the copy's files.

Promise: CO4, BR9. Only users change the tree.

Steps: Project/plan.dwg is synced. Its user moves Project out of the folder, and copies it back at once. 5 s after the sync, the user
moves the original to Project/Original. There is no fault and no concurrent change. `control` copies the original there instead.
Expected: both drawings exist. Got: Project/plan.dwg is removed on every device, the user's included.
"""
from harness import *

is_control = "control" in sys.argv[1:]


def nest_original(cluster, laptop, desktop):
    write_file(desktop.root / "Project/plan.dwg", b"plan")
    cluster.wait_for_sync()
    time.sleep(2)
    project = laptop.root / "Project"
    original = cluster.temporary_directory / "original"
    project.rename(original)
    subprocess.run(["cp", "-r", original, project], check=True)
    cluster.wait_for_sync()
    time.sleep(5)
    if is_control:
        shutil.copytree(original, project / "Original")
    else:
        original.rename(project / "Original")
    time.sleep(3)
    cluster.wait_for_sync()
    for device in cluster.devices:
        check_equal(f"tree on {device.name}", read_tree(device.root), {"Project/Original/plan.dwg": b"plan", "Project/plan.dwg": b"plan"})


run_scenario(nest_original)
