"""A device that starts on a disk without a free inode keeps running, and syncs once some are freed."""
import contextlib
import itertools

from harness import *

if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv, "--in-namespace"])

violations = []
with Cluster("start-without-free-inodes", 16100, server_count=10, device_count=2) as cluster:
    writer, reader = cluster.devices
    os.rename(writer.home, f"{writer.home}.old")
    os.mkdir(writer.home)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m,nr_inodes=200", "tmpfs", writer.home], check=True)
    try:
        shutil.copytree(f"{writer.home}.old", writer.home, dirs_exist_ok=True)
        assert start_nodes(cluster.nodes) and writer.wait_for_state("synced", 120)
        writer.stop_daemon(signal.SIGTERM)
        writer.write_file("plan.dwg", b"plan")
        os.mkdir(f"{writer.home}/other")
        with contextlib.suppress(OSError):
            for index in itertools.count():
                os.mkdir(f"{writer.home}/other/{index}")

        writer.start_daemon()
        time.sleep(15)
        shutil.rmtree(f"{writer.home}/other")

        if wait_until(lambda: reader.read_file("plan.dwg") == b"plan", 60, 1) is None:
            violations.append(f"the reader lacks plan.dwg after 60 s: {writer.read_log_tail(600)}")
    finally:
        subprocess.run(["umount", "--lazy", writer.home], check=True)
exit_with_result(violations)
