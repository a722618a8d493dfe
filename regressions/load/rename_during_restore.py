"""A restore of a file that a colleague renames meanwhile restores that file or is reported, and creates no second file."""
import os
import sys
import time

from harness import Cluster, exit_with_result, list_files, start_nodes

IS_CONTROL = "control" in sys.argv[1:]
ROUND_COUNT = 3
violations: list[str] = []

with Cluster("rename-during-restore", 16000, server_count=10, device_count=2, use_proxy=True) as cluster:
    restorer, colleague = cluster.devices
    assert start_nodes(cluster.nodes)
    # Whether the rename arrives before the restore's history query ends is a race, so there are several rounds.
    for round_index in range(ROUND_COUNT):
        directory = f"round-{round_index}"
        path = f"{directory}/draft.dwg"
        for content in (b"version 1", b"version 2"):
            colleague.write_file(path, content)
            assert colleague.wait_for_state("acknowledged", 60) and restorer.wait_for_state("synced", 60)
        first_version = restorer.call_api("history", folder="a", path=path, limit=10)["versions"][-1]["version"]

        # The restorer's link stalls for about 2 s, and its link to one server for 1 s more.
        cluster.set_link_mode("link", [restorer.name], cluster.servers[1:], "blackhole")
        cluster.set_link_mode("slow server", [restorer.name], cluster.servers[:1], "blackhole")
        time.sleep(0.3)
        status = restorer.call_api("restore", "POST", folder="a", path=path, version=first_version)
        assert "id" in status, status
        if not IS_CONTROL:
            os.rename(f"{colleague.root}/{path}", f"{colleague.root}/{directory}/final.dwg")
        assert colleague.wait_for_state("acknowledged", 60)
        cluster.clear_link_mode("link")
        time.sleep(1)
        cluster.clear_link_mode("slow server")
        while not status["is_done"]:
            status = restorer.call_api("restore", folder="a", id=status["id"])
        assert restorer.wait_for_state("acknowledged", 60) and all(device.wait_for_state("synced", 60) for device in cluster.devices)

        files = {name: colleague.read_file(f"{directory}/{name}") for name in list_files(f"{colleague.root}/{directory}")}
        is_reported = status.get("error") or status.get("skipped_count")
        if list(files.values()) != [b"version 2" if is_reported else b"version 1"]:
            violations.append(f"{directory} has {files} after a restore with restored_count={status['restored_count']}")
    exit_with_result(violations + cluster.list_exited_nodes())
