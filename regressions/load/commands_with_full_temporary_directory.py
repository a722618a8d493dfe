"""Daemons start, and commands reach the servers, while the temporary directory has no free block or inode; needs unshare."""
from harness import *

is_control = "control" in sys.argv[1:]
if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv, "--in-namespace"])

violations = []
with Cluster("commands-with-full-temporary-directory", 16200, server_count=10, device_count=1) as cluster:
    assert start_nodes(cluster.servers)
    temporary_directory = f"{cluster.directory}/full"
    os.mkdir(temporary_directory)
    # The root takes the only inode, so that mkdir fails as it does on a full ext4.
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4k,nr_inodes=1", "tmpfs", temporary_directory], check=True)
    try:
        if not is_control:
            os.environ["FLETTE_JAVA_OPTS"] = cluster.devices[0].java_options = f"-Djava.io.tmpdir={temporary_directory}"
        for command in (["grid", "status"], ["grid", "verify"], ["admin", "publish"]):
            result = run_command(*command, "--home", f"{cluster.directory}/admin")
            if result.returncode != 0:
                violations.append(f"{' '.join(command)} exited with {result.returncode}: {result.stderr.strip()}")
        cluster.devices[0].start_daemon()
        if not cluster.devices[0].wait_until_ready(60):
            violations.append(f"the device did not start: {cluster.devices[0].read_log_tail(300).strip()}")
    finally:
        cluster.devices[0].stop_daemon()
        subprocess.run(["umount", temporary_directory])
    exit_with_result(violations)
