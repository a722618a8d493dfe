"""A device must keep bytes that the grid has collected, also if its home was copied without modification times."""
import os, shutil, signal, subprocess, sys, time
from harness import Cluster, exit_with_result, log_message, read_file, start_nodes, wait_until

IS_CONTROL: bool = "control" in sys.argv[1:]
# More files than the 1,024 displaced ones that a device retains for open handles.
CONTENTS: set[bytes] = {b"contract %d" % number for number in range(1200)}


def read_contents(root: str) -> set[bytes | None]:
    """Returns the contents of all files below root, including those in .flette."""
    return {read_file(f"{directory}/{name}") for directory, _, names in os.walk(root) for name in names}


with Cluster("copied-home-loses-last-copy", 16200, server_count=10, retention="20s") as cluster:
    laptop, desktop = cluster.devices
    for content in CONTENTS:
        laptop.write_file(f"Contracts/{content.decode()}.pdf", content)
    laptop.write_file("other.txt", b"other")
    assert start_nodes(cluster.nodes) and laptop.wait_for_state("acknowledged", 120) and desktop.wait_for_state("synced", 120)
    time.sleep(2)
    laptop.stop_daemon(signal.SIGTERM)
    shutil.rmtree(f"{desktop.root}/Contracts")
    assert desktop.wait_for_state("acknowledged", 120)
    list_versions = lambda: desktop.call_api("history", folder="a", path="Contracts", limit=9)["versions"]
    assert wait_until(lambda: not list_versions(), 120, 2) is not None

    # The laptop gets a new disk after the retention. The control preserves the modification times.
    subprocess.run(["cp", "-a" if IS_CONTROL else "-r", laptop.home, f"{laptop.home}-copy"], check=True)
    shutil.rmtree(laptop.home)
    os.rename(f"{laptop.home}-copy", laptop.home)
    assert start_nodes([laptop]) and laptop.wait_for_state("synced", 120)
    time.sleep(10)
    lost_count: int = len(CONTENTS - read_contents(laptop.home))
    log_message(laptop.get_status(), "history:", list_versions())
    violations: list[str] = [f"{lost_count} files are neither in the history nor anywhere on the laptop; expected 0"] if lost_count else []
    exit_with_result(violations + cluster.list_exited_nodes())
