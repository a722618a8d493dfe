"""A restore must not replace, without a conflict, a colleague's save that was made after the restore was requested."""
from harness import *

is_control, violations = "control" in sys.argv[1:], []
with Cluster("save-during-restore", 16000, server_count=10, device_count=2, use_proxy=True) as cluster:
    restorer, colleague = cluster.devices
    assert start_nodes(cluster.nodes)
    # Whether the save arrives before the restore's history query ends is a race, so there are several rounds.
    for round_index in range(8):
        path, colleague_content = f"plan-{round_index}.dwg", f"colleague's save {round_index}".encode()
        for content in (b"version 1", b"version 2"):
            colleague.write_file(path, content)
            assert colleague.wait_for_state("acknowledged", 60) and restorer.wait_for_state("synced", 60)
        first_version = restorer.call_api("history", folder="a", path=path, limit=10)["versions"][-1]["version"]

        # The restorer's link stalls for 3 s, and its link to one server for 1 s more.
        cluster.set_link_mode("link", [restorer.name], cluster.servers[1:], "blackhole")
        cluster.set_link_mode("slow server", [restorer.name], cluster.servers[:1], "blackhole")
        time.sleep(0.3)
        if is_control:
            restorer.write_file(path, b"version 1")
        else:
            status = restorer.call_api("restore", "POST", folder="a", path=path, version=first_version)
            assert "id" in status, status
        colleague.write_file(path, colleague_content)
        assert colleague.wait_for_state("acknowledged", 60)
        time.sleep(2)
        cluster.clear_link_mode("link")
        time.sleep(1)
        cluster.clear_link_mode("slow server")
        while not is_control and not status["is_done"]:
            status = restorer.call_api("restore", folder="a", id=status["id"])
        assert restorer.wait_for_state("acknowledged", 60) and all(device.wait_for_state("synced", 60) for device in cluster.devices)
        if colleague_content not in map(colleague.read_file, list_files(colleague.root)):
            violations.append(f"the colleague's save of {path} is in no file; the path has {colleague.read_file(path)!r}")
    exit_with_result(violations + cluster.list_exited_nodes())
