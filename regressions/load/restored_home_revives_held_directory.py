"""A restored backup does not change the tree (CO4), also if an open document had kept a renamed directory's old name.

1. A colleague renames Draft to Final while the laptop has Draft/doc.dwg open.
2. The laptop's daemon is killed, the document is saved and closed, and the home is backed up.
3. The daemon starts and syncs. Then the backup is restored, which --control omits.

No device may have Draft.
"""
import os
import shutil
import subprocess
import sys
import time

from harness import Cluster, exit_with_result, start_nodes

with Cluster("restored-held-directory", 24400, server_count=10, device_count=2) as cluster:
    (desk, laptop), backup_directory = cluster.devices, f"{cluster.directory}/backup"
    assert start_nodes(cluster.nodes)
    for path in ("Draft/doc.dwg", "Draft/other.dwg", "notes.txt"):
        desk.write_file(path, os.urandom(500))
    assert desk.wait_for_state("acknowledged", 60) and laptop.wait_for_state("synced", 60)
    laptop.write_file("Draft/doc.dwl", b"")
    time.sleep(2)
    os.rename(f"{desk.root}/Draft", f"{desk.root}/Final")
    assert desk.wait_for_state("acknowledged", 60)
    time.sleep(4)

    laptop.stop_daemon()
    laptop.write_file("Draft/doc.dwg", os.urandom(700))
    os.remove(f"{laptop.root}/Draft/doc.dwl")
    subprocess.run(["cp", "-a", laptop.home, backup_directory], check=True)
    assert start_nodes([laptop]) and laptop.wait_for_state("synced", 60)
    time.sleep(4)
    laptop.stop_daemon()
    if "--control" not in sys.argv:
        shutil.rmtree(laptop.home)
        subprocess.run(["cp", "-a", backup_directory, laptop.home], check=True)
    assert start_nodes([laptop]) and laptop.wait_for_state("synced", 60) and desk.wait_for_state("synced", 60)
    exit_with_result(["the colleague has Draft again"] if os.path.isdir(f"{desk.root}/Draft") else [])
