"""On a full grid, the delete of a directory syncs also if its user renamed it before; needs unshare."""
from harness import *

is_control, violations = "control" in sys.argv[1:], []
if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv, "--in-namespace"])

with Cluster("full-grid-blocks-renamed-delete", 17400, server_count=10, device_count=2) as cluster:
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
        # The trigger: the user renames the directory before deleting it.
        directory = f"{writer.root}/Archive"
        if not is_control:
            os.rename(directory, directory := f"{writer.root}/Obsolete")
        time.sleep(6)
        shutil.rmtree(directory)
        log_message("deleted after", wait_until(lambda: not list_files(reader.root), 75), "s;", writer.get_status())
        if list_files(reader.root):
            violations.append(f"the reader has {list_files(reader.root)} 75 s after their delete")
    finally:
        for node in cluster.nodes:
            node.stop_daemon()
        subprocess.run(["umount", mount_point])
    exit_with_result(violations)
