"""An offline change counts from its save (HI13), also in a restored home.

With the daemon stopped, the home is replaced by a copy, which --control omits. A file is edited, and the daemon starts 10 s later.
The history must list the edit within 5 s of its save, since `restore --at` and `undo --since` select by that time.
"""
import os
import shutil
import subprocess
import sys
import time

from harness import Cluster, exit_with_result, start_nodes

with Cluster("restored-edit-time", 24600, server_count=10, device_count=1) as cluster:
    laptop = cluster.devices[0]
    assert start_nodes(cluster.nodes)
    laptop.write_file("notes.txt", os.urandom(500))
    assert laptop.wait_for_state("synced", 60)
    time.sleep(2)
    laptop.stop_daemon()
    if "--control" not in sys.argv:
        subprocess.run(["cp", "-a", laptop.home, laptop.home + ".copy"], check=True)
        shutil.rmtree(laptop.home)
        os.rename(laptop.home + ".copy", laptop.home)
    time.sleep(2)
    with open(f"{laptop.root}/notes.txt", "r+b") as stream:
        stream.write(os.urandom(800))
    time.sleep(10)
    assert start_nodes([laptop]) and laptop.wait_for_state("synced", 60)
    version = laptop.call_api("history", folder="a", path="notes.txt", limit=1)["versions"][0]
    assert version["size"] == 800
    error_millis = version["time_millis"] - version["modified_millis"]
    exit_with_result([f"the history lists the edit {error_millis} ms after its save"] if error_millis > 5000 else [])
