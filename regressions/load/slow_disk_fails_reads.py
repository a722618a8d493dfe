"""With 3 servers left, one whose disk needs 500 ms per read must still serve small files; needs strace."""
from harness import *

is_control, violations, tracers = "control" in sys.argv[1:], [], []
FILE_COUNT, READ_DELAY = 1000, "500ms"


def delay_reads(server):
    """Delays each read of a volume of server until the returned process ends."""
    volume_directory = f"{server.home}/data/volumes"
    path_options = [f"--trace-path={volume_directory}/{name}" for name in os.listdir(volume_directory)]
    tracer = subprocess.Popen(["strace", "-f", "-o", f"{server.log_path}.trace", "-p", str(server.process.pid), *path_options, "-e", "trace=pread64",
                               "-e", f"inject=pread64:delay_enter={'1us' if is_control else READ_DELAY}"], stderr=subprocess.PIPE, text=True)
    assert "attached" in tracer.stderr.readline()
    return tracer


with Cluster("slow-disk-fails-reads", 16100, server_count=10, device_count=2) as cluster:
    writer, reader = cluster.devices
    assert start_nodes(cluster.nodes) and reader.wait_for_state("synced", 120)
    reader.stop_daemon(signal.SIGTERM)
    os.makedirs(f"{writer.home}/import")
    for index in range(FILE_COUNT):
        with open(f"{writer.home}/import/{index:05d}.dat", "wb") as stream:
            stream.write(os.urandom(2000))
    os.rename(f"{writer.home}/import", f"{writer.root}/import")
    assert writer.wait_for_state("acknowledged", 120)
    # The remaining files are not adjacent in their packs.
    for index in range(0, FILE_COUNT, 2):
        os.remove(f"{writer.root}/import/{index:05d}.dat")
    assert writer.wait_for_state("acknowledged", 120)
    try:
        for server in cluster.servers[3:]:
            server.stop_daemon()
        tracers.append(delay_reads(cluster.servers[0]))
        assert start_nodes([reader])
        elapsed = wait_until(lambda: len(list_files(reader.root)) == FILE_COUNT // 2, 90, 2)
        log_message("arrived after", elapsed, "s; files:", len(list_files(reader.root)), reader.get_status(), reader.read_log_tail(800))
        log_message("health:", cluster.servers[0].call_api("health"))
        if elapsed is None:
            violations.append(f"the reader has {len(list_files(reader.root))} of {FILE_COUNT // 2} files after 90 s")
    finally:
        for tracer in tracers:
            tracer.kill()
            tracer.wait()
    exit_with_result(violations + cluster.list_exited_nodes())
