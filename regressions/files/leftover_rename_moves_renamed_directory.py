"""A user renames the directory that a held file has kept at its old name. After a restart, the colleague's directory is renamed.

Control: no restart.
"""
import sys
import time

from harness import Cluster, Device, check_equal, read_file, run_scenario, write_file

IS_CONTROL = sys.argv[1:] == ["control"]
PROJECTS = ("Excluded", "Locked", "Temporary")


def run_test(cluster: Cluster, author: Device, colleague: Device) -> None:
    for project in PROJECTS:
        write_file(colleague.root / project / "Draft/Images/site.dwg", b"site")
        write_file(colleague.root / project / "Draft/plan.dwg", b"plan")
    cluster.wait_for_sync()
    author.run_command("folder", "selection", "add", "a", "--exclude", "Excluded/Draft/Images")
    write_file(author.root / "Excluded/Draft/Images/facade.psd", b"facade")
    write_file(author.root / "Locked/Draft/Images/site.dwl", b"lock")
    write_file(author.root / "Temporary/Draft/Images/save.tmp", b"temporary")
    cluster.wait_for_sync()
    time.sleep(5)
    for project in PROJECTS:
        (colleague.root / project / "Draft").rename(colleague.root / project / "Final")
    cluster.wait_for_sync()
    time.sleep(5)
    for project in PROJECTS:
        if (author.root / project / "Draft").exists():
            (author.root / project / "Draft").rename(author.root / project / "Obsolete")
    time.sleep(4)
    cluster.wait_for_sync()
    if not IS_CONTROL:
        author.stop_daemon()
        cluster.start_nodes()
    cluster.wait_for_sync()
    time.sleep(5)
    for project in PROJECTS:
        check_equal(f"{project}/Final/plan.dwg", read_file(colleague.root / project / "Final/plan.dwg"), b"plan")


run_scenario(run_test)
