"""A join with an old copy must not publish deleted or replaced versions because a part of the history was unreachable.

Promise: BR13 (no resurrection), BR2, CO15, CO18, WC35.
Steps: 12 servers. site.dwg is deleted and plan.dwg is edited; a checkpoint then covers them and an import. A laptop joins with an
older copy of both files while it reaches 3 servers, which suffices for a barrier. One of them is no holder of the old versions.
The other servers return after OUTAGE_SECONDS.
Expected: site.dwg is removed, and plan.dwg is updated. Got: site.dwg returns everywhere, and plan.dwg conflicts with its predecessor.
The control ends the outage after 20 s.
"""
from harness import *

OUTAGE_SECONDS = 20 if "control" in sys.argv[1:] else 170
OLD_FILES = {"site.dwg": b"deleted site", "plan.dwg": b"old plan"}

with Cluster("join-in-outage", 16700, server_count=12, device_count=2, retention="8m") as cluster:
    desktop, laptop = cluster.devices
    assert start_nodes(cluster.servers + [desktop]) and desktop.wait_for_state("synced", 120)
    for path, content in OLD_FILES.items():
        desktop.write_file(path, content)
        laptop.write_file(path, content)
    assert desktop.wait_for_state("acknowledged", 120)
    absent_numbers = {min(set(range(12)) - set(desktop.list_holders(path))) for path in OLD_FILES}
    os.remove(f"{desktop.root}/site.dwg")
    desktop.write_file("plan.dwg", b"new plan")
    assert desktop.wait_for_state("acknowledged", 120)
    for index in range(300):
        desktop.write_file(f"import/{index}", b"")
    assert desktop.wait_for_state("acknowledged", 120)
    time.sleep(105)  # A checkpoint is due after an eighth of the retention, and its writer may wait one slot of 30 s.

    stopped_servers = sorted(cluster.servers, key=lambda server: server.index not in absent_numbers)[3:]
    for server in stopped_servers:
        server.send_signal(signal.SIGSTOP)
    assert start_nodes([laptop])
    wait_until(lambda: b"only a part of the history" in read_file(laptop.log_path), OUTAGE_SECONDS, 1)
    log_message("end of the outage:", laptop.get_status(), laptop.read_log_tail(600))
    for server in stopped_servers:
        server.send_signal(signal.SIGCONT)
    for state, device in (("acknowledged", laptop), ("synced", laptop), ("synced", desktop)):
        assert wait_until(lambda: device.wait_for_state(state, 30), 150) is not None, device.get_status()
    files = {path: desktop.read_file(path) for path in list_files(desktop.root) if not path.startswith("import/")}
    exit_with_result([] if files == {"plan.dwg": b"new plan"} else [f"the desktop has {files}; expected only the new plan.dwg"])
