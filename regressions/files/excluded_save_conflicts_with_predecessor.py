"""Successive saves by one user in an excluded directory conflict with each other on every device.

Control: the directory is not excluded.
"""
import sys
import time

from harness import check_equal, run_scenario, write_file

IS_CONTROL = sys.argv[1:] == ["control"]


def run_steps(cluster, author, colleague):
    directory = author.root / "Archive"
    write_file(directory / "plan.dwg", b"drawing 0")
    cluster.wait_for_sync()
    write_file(directory / "plan.dwl", b"lock")
    if not IS_CONTROL:
        author.run_command("folder", "selection", "add", "a", "--exclude", "Archive")

    for save_index in range(1, 4):
        # AutoCAD renames the previous save to plan.bak. Photoshop has no lock file.
        write_file(directory / "save.tmp", b"drawing %d" % save_index)
        (directory / "plan.dwg").rename(directory / "plan.bak")
        (directory / "save.tmp").rename(directory / "plan.dwg")
        write_file(directory / "facade.psd", b"image %d" % save_index)
        cluster.wait_for_sync()
        time.sleep(6)
    (directory / "plan.dwl").unlink()
    cluster.wait_for_sync()

    check_equal("conflicts on the colleague's device", colleague.list_conflict_paths(), [])


run_scenario(run_steps)
