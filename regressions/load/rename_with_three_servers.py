"""A renamed file must be readable from any 3 of the servers that history lists for its newest version."""
from harness import *

is_control, violations = "control" in sys.argv[1:], []
with Cluster("rename-with-three-servers", 16000, server_count=13, device_count=2) as cluster:
    (writer, reader), content = cluster.devices, os.urandom(50000)
    assert start_nodes(cluster.servers[:10] + [writer])
    writer.write_file("draft.dwg", content)
    assert writer.wait_for_state("acknowledged", 120)

    # 3 holders of the content are down during the rename. The control saves a new file in place of the rename.
    assert start_nodes(cluster.servers[10:]) and wait_until(lambda: writer.get_status().get("reachable") == 13, 30) is not None
    for server in cluster.servers[:3]:
        server.stop_daemon()
    if is_control:
        content = os.urandom(50000)
        writer.write_file("final.dwg", content)
    else:
        os.rename(f"{writer.root}/draft.dwg", f"{writer.root}/final.dwg")
    assert writer.wait_for_state("acknowledged", 120)
    holders = writer.list_holders("final.dwg")
    assert len(holders) >= 7, holders
    writer.stop_daemon()

    # Only the last 3 listed servers remain. They are the substitutes, if those are listed.
    for number, server in enumerate(cluster.servers[3:], 3):
        if number not in sorted(holders)[-3:]:
            server.stop_daemon()
    assert start_nodes([reader])
    if wait_until(lambda: reader.read_file("final.dwg") == content, 60) is None:
        violations.append(f"final.dwg is absent after 60 s with 3 of its servers {holders}; the reader has {list_files(reader.root)}")
    exit_with_result(violations + cluster.list_exited_nodes())
