"""Clocks that are 25 hours ahead on 2 of 12 servers must not apply a pending retention reduction; needs faketime."""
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


with Cluster("reduction-with-two-wrong-clocks", 16000, server_count=12, device_count=1, retention="160s") as cluster:
    (writer,), admin_home = cluster.devices, f"{cluster.directory}/admin"
    for server in cluster.servers[:2]:
        call_with_clock_offset("+0h" if is_control else "+25h", server.start_daemon)
    assert all(server.wait_until_ready() for server in cluster.servers[:2])
    assert start_nodes(cluster.servers[2:] + [writer]) and writer.wait_for_state("synced", 120)
    writer.write_file("plan.dwg", b"version 1")
    assert writer.wait_for_state("acknowledged", 120)
    first_version = writer.call_api("history", folder="a", path="plan.dwg", limit=1)["versions"][0]["version"]
    writer.write_file("plan.dwg", b"version 2")
    assert writer.wait_for_state("acknowledged", 120)
    # The folder gets a checkpoint that covers both saves, and then the default retention.
    time.sleep(35)
    assert b"wrote a checkpoint" in read_file(writer.log_path)
    run_command("admin", "set-retention", "a", "30d", "--home", admin_home).check_returncode()

    # The operator mistypes the retention, without --force, and cancels the reduction 30 s later.
    result = run_command("admin", "set-retention", "a", "5s", "--home", admin_home)
    log_message("set-retention 5s:", result.returncode, result.stdout, result.stderr)
    if result.returncode == 0:
        time.sleep(30)
    run_command("admin", "set-retention", "a", "30d", "--home", admin_home).check_returncode()

    output_path = f"{cluster.directory}/restored.dwg"
    result = run_command("restore", "a/plan.dwg", "--version", first_version, "--output", output_path, "--home", writer.home)
    log_message("restore:", result.returncode, result.stdout, result.stderr, run_command("history", "a/plan.dwg", "--home", writer.home).stdout)
    if read_file(output_path) != b"version 1":
        violations.append("version 1 is not restorable 30 s after a reduction of the retention that must wait a day")
    exit_with_result(violations + cluster.list_exited_nodes())
