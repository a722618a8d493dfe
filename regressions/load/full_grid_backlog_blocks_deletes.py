"""On a full grid, deletes sync also behind a large import that the servers refuse; needs unshare.

Promise: RC10 and RE23 (docs/recovery.md, Full grid): "saves stay queued and deletes still sync".
Steps: one of the 10 servers fills up. A user imports 19,000 files, which stay queued, renames their directory three times,
and then deletes an old directory to make room.
Expected: the colleague sees the delete. Got: it stays queued behind the refused saves, so the space never returns.
The control renames the directory once.
"""
import itertools

from harness import *

is_control, violations = "control" in sys.argv[1:], []
FILE_COUNT = 19_000
NAMES = ["Import", "Survey"] + ([] if is_control else ["Survey 2027", "Site survey"])
if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv, "--in-namespace"])

with Cluster("full-grid-backlog", 17400, server_count=10, device_count=2) as cluster:
    (writer, reader), full_server = cluster.devices, cluster.servers[0]
    mount_point = f"{full_server.home}/data"
    os.makedirs(mount_point, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "tmpfs", mount_point], check=True)
    try:
        assert start_nodes(cluster.nodes) and writer.wait_for_state("synced", 120)
        for index in range(3):
            writer.write_file(f"Archive/model-{index}.pln", os.urandom(100_000))
        assert writer.wait_for_state("acknowledged", 60) and reader.wait_for_state("synced", 60)
        with open(f"{mount_point}/other-data", "wb") as stream:
            os.posix_fallocate(stream.fileno(), 0, 60 << 20)
        for index in range(FILE_COUNT):
            writer.write_file(f"Import/{index // 1000}/{index}.dat", os.urandom(2000))
        assert wait_until(lambda: writer.get_status().get("queued_count", 0) >= FILE_COUNT, 180, 2) is not None, writer.get_status()
        for source, target in itertools.pairwise(NAMES):
            time.sleep(12)
            os.rename(f"{writer.root}/{source}", f"{writer.root}/{target}")
        time.sleep(20)
        log_message("imported", writer.get_status())
        shutil.rmtree(f"{writer.root}/Archive")
        list_archive = lambda: list_files(f"{reader.root}/Archive")
        log_message("deleted after", wait_until(lambda: not list_archive(), 90), "s;", writer.get_status())
        if list_archive():
            violations.append(f"the reader has {list_archive()} 90 s after their delete")
    finally:
        for node in cluster.nodes:
            node.stop_daemon()
        subprocess.run(["umount", mount_point])
    exit_with_result(violations)
