"""Wrong clocks on 3 of 12 servers must not change the time of a version whose writer has the right time; needs faketime."""
import glob
from harness import *

is_control, violations = "control" in sys.argv[1:], []


def call_with_clock_offset(offset, function, *arguments):
    """Calls function with an environment in which child processes have the wall-clock offset, such as '+25h'."""
    prefix = os.path.dirname(os.path.dirname(shutil.which("faketime")))
    variables = {"LD_PRELOAD": glob.glob(f"{prefix}/lib/*/faketime/libfaketimeMT.so.1")[0], "FAKETIME": offset,
                 "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0", "NO_FAKE_STAT": "1",
                 # A daemon deletes the flette-sqlite-* directories in java.io.tmpdir that are old by its own clock.
                 "JAVA_TOOL_OPTIONS": f"-Djava.io.tmpdir={tempfile.mkdtemp(dir=cluster.directory)}"}
    os.environ.update(variables)
    try:
        return function(*arguments)
    finally:
        for name in variables:
            del os.environ[name]


with Cluster("version-time-with-three-wrong-clocks", 16000, server_count=12, device_count=1, use_proxy=True) as cluster:
    (writer,) = cluster.devices
    for server in cluster.servers[:3]:
        call_with_clock_offset("+0d" if is_control else "-2d", server.start_daemon)
    assert all(server.wait_until_ready() for server in cluster.servers[:3]) and start_nodes(cluster.servers[3:])
    # The 3 servers are in the writer's office, and the others are 60 ms away.
    cluster.set_link_mode("distance", [writer.name], cluster.servers[3:], "delay:0.03")
    assert start_nodes([writer]) and writer.wait_for_state("synced", 120)
    writer.write_file("plan.dwg", b"version 1")
    assert writer.wait_for_state("acknowledged", 120)
    time.sleep(7)
    restore_millis = int(time.time() * 1000)
    time.sleep(7)
    writer.write_file("plan.dwg", b"encrypted by ransomware")
    assert writer.wait_for_state("acknowledged", 120)

    output_path = f"{cluster.directory}/restored.dwg"
    result = run_command("restore", "a/plan.dwg", "--at", restore_millis, "--output", output_path, "--home", writer.home)
    log_message("restore:", result.returncode, result.stdout, result.stderr, run_command("history", "a/plan.dwg", "--home", writer.home).stdout)
    if read_file(output_path) != b"version 1":
        violations.append(f"restore --at a time between the saves wrote {read_file(output_path)!r}; expected b'version 1'")
    exit_with_result(violations + cluster.list_exited_nodes())
