"""An interrupted upload leaves the prior version on the other devices (P6), also after two files have exchanged their names.

1. A writer publishes a.dwg (4 kB) and b.dwg (3 MB), and a reader installs them.
2. On a slow uplink, the writer exchanges the names with three renames, and appends to the large file.
3. The writer is killed before that upload ends.

The reader must still have the large file's acknowledged version, under either name.
With --chain, step 2 is `mv b.dwg c.dwg; mv a.dwg b.dwg`. With --control, it is only `mv b.dwg c.dwg`.
"""
import os
import sys
import time

from harness import Cluster, exit_with_result, list_files, log_message, start_nodes, wait_until

if "--control" in sys.argv:
    renames, edited_name = [("b.dwg", "c.dwg")], "c.dwg"
elif "--chain" in sys.argv:
    renames, edited_name = [("b.dwg", "c.dwg"), ("a.dwg", "b.dwg")], "c.dwg"
else:
    renames, edited_name = [("a.dwg", "t.dwg"), ("b.dwg", "a.dwg"), ("t.dwg", "b.dwg")], "a.dwg"

with Cluster("exchange-with-edit", 24400, server_count=10, device_count=2, use_proxy=True) as cluster:
    (writer, reader), large_content, violations = cluster.devices, os.urandom(3_000_000), []
    assert start_nodes(cluster.nodes)
    writer.write_file("a.dwg", os.urandom(4000))
    writer.write_file("b.dwg", large_content)
    assert writer.wait_for_state("acknowledged", 120) and reader.wait_for_state("synced", 120)
    time.sleep(2)

    cluster.set_link_mode("uplink", [writer.name], cluster.servers, "rate:8000")
    for source, target in renames:
        os.rename(f"{writer.root}/{source}", f"{writer.root}/{target}")
    with open(f"{writer.root}/{edited_name}", "ab") as stream:
        stream.write(os.urandom(3_000_000))

    def has_large_version():
        return any((reader.read_file(path) or b"").startswith(large_content) for path in list_files(reader.root))

    log_message("seconds until the reader lacks the version:", wait_until(lambda: not has_large_version(), 40))
    writer.stop_daemon()
    assert reader.wait_for_state("synced", 120)
    if not has_large_version():
        sizes = {path: len(reader.read_file(path)) for path in list_files(reader.root)}
        violations.append(f"the synced reader lacks the acknowledged version of b.dwg; its file sizes are {sizes}")
    exit_with_result(violations + cluster.list_exited_nodes())
