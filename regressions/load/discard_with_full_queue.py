"""Copies 133,000 files into a read-only folder; `flette discard` of one edited file must finish and restore its version."""
from harness import *

FILE_COUNT, TIMEOUT, violations = 50000 if "control" in sys.argv[1:] else 133000, 45, []

with Cluster("discard-full-queue", 19400, server_count=10) as cluster:
    writer, reader = cluster.devices
    assert start_nodes(cluster.nodes)
    writer.write_file("template.txt", b"shared")
    assert writer.wait_for_state("acknowledged", 60) and reader.wait_for_state("synced", 60)
    run_command("admin", "share", "a", reader.name, "--read-only", "--home", f"{cluster.directory}/admin").check_returncode()
    time.sleep(2)
    reader.write_file("template.txt", b"local edit")
    for index in range(FILE_COUNT):
        if index % 20 == 0:
            os.makedirs(f"{reader.home}/project/{index // 20}")
        with open(f"{reader.home}/project/{index // 20}/{index}.txt", "wb") as stream:
            stream.write(b"original %d" % index)
    os.rename(f"{reader.home}/project", f"{reader.root}/project")
    assert wait_until(lambda: reader.get_status().get("queued_count", 0) >= min(FILE_COUNT, 100000), 60) is not None
    time.sleep(5)
    get_cpu_seconds = lambda: sum(map(int, read_file(f"/proc/{reader.process.pid}/stat").split()[13:15])) / os.sysconf("SC_CLK_TCK")
    start_time, start_cpu_seconds = get_time(), get_cpu_seconds()
    try:
        result = run_command("discard", "a/template.txt", "--home", reader.home, timeout=TIMEOUT)
        outcome = f"exit code {result.returncode}: {result.stdout}{result.stderr}"
    except subprocess.TimeoutExpired:
        outcome = f"still running after {TIMEOUT} s"
    log_message(outcome, f"elapsed={get_time() - start_time:.0f} daemon_cpu_seconds={get_cpu_seconds() - start_cpu_seconds:.1f}", reader.get_status())
    if wait_until(lambda: reader.read_file("template.txt") == b"shared", 5) is None:
        violations.append(f"discard: {outcome}; template.txt={reader.read_file('template.txt')}")
    exit_with_result(violations + cluster.list_exited_nodes())
