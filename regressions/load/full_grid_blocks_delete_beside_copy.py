"""On a full grid, a delete must sync although a copy of its file is queued; needs unshare.

Promise: WC9, and docs/recovery.md, "Full grid": deletes still sync, so that they can free space.
Steps: one of 10 servers is full. The writer runs `cp -a Archive Copy`, which stays queued, and 10 s later deletes `Archive`.
Got: the delete is not published, and `status` does not name it.
control: `cp -r`, which gives the copy another modification time.
"""
from harness import *

is_control, violations = "control" in sys.argv[1:], []
if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv, "--in-namespace"])

with Cluster("full-grid-blocks-delete-beside-copy", 17400, server_count=10, device_count=2) as cluster:
    (writer, reader), full_server = cluster.devices, cluster.servers[0]
    mount_point = f"{full_server.home}/data"
    os.makedirs(mount_point, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "tmpfs", mount_point], check=True)
    try:
        assert start_nodes(cluster.nodes) and writer.wait_for_state("synced", 120)
        writer.write_file("Archive/model.pln", os.urandom(100_000))
        assert writer.wait_for_state("acknowledged", 60) and reader.wait_for_state("synced", 60)
        with open(f"{mount_point}/other-data", "wb") as stream:
            os.posix_fallocate(stream.fileno(), 0, 60 << 20)
        time.sleep(6)
        subprocess.run(["cp", "-r" if is_control else "-a", "Archive", "Copy"], cwd=writer.root, check=True)
        time.sleep(10)
        shutil.rmtree(f"{writer.root}/Archive")
        log_message("deleted after", wait_until(lambda: not list_files(reader.root), 65), "s;", writer.get_status())
        if list_files(reader.root):
            violations.append(f"the reader has {list_files(reader.root)} 65 s after their delete")
    finally:
        for node in cluster.nodes:
            node.stop_daemon()
        subprocess.run(["umount", mount_point])
    exit_with_result(violations)
