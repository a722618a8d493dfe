"""A directory that the user renames just after the daemon has created it must take its files along.

The daemon creates it for a new save, before the backlog has brought the directory's own record. `control` waits 2 s.
"""
import os, sys, time
from harness import Cluster, exit_with_result, list_files, start_nodes, wait_until

with Cluster("rename-during-join", 24000, server_count=10, use_proxy=True) as cluster:
    author, laptop = cluster.devices
    for index in range(400):
        author.write_file(f"import/{index % 20}/{index}", os.urandom(500))
    for index in range(5):
        author.write_file(f"work/D/{index}", os.urandom(300_000))
    start_nodes([*cluster.servers, author])
    author.wait_for_state("acknowledged", 90)
    cluster.set_link_mode("slow", [laptop.name], cluster.servers, "delay:0.15")
    start_nodes([laptop])
    author.write_file("work/D/new", os.urandom(300_000))
    wait_until(lambda: os.path.isdir(f"{laptop.root}/work/D"), 60, interval=0.001)
    time.sleep(2 if "control" in sys.argv[1:] else 0)
    os.rename(f"{laptop.root}/work/D", f"{laptop.root}/work/F")
    time.sleep(3)
    cluster.clear_link_mode("slow")
    for state in ("synced", "acknowledged", "synced"):
        for device in (laptop, author):
            if not device.wait_for_state(state, 90):
                raise TimeoutError(f"{device.name} is not {state}")
    violations = [f"{path} has not moved" for path in list_files(f"{author.root}/work") if not path.startswith("F/")]
exit_with_result(violations)
