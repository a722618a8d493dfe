"""restore --at with an age must select by the time of the servers, as the versions do, on a device with a wrong clock; needs faketime."""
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


with Cluster("restore-age-with-wrong-clock", 16000, server_count=10, device_count=2) as cluster:
    writer, laptop = cluster.devices
    offset = "+0" if is_control else "-40"
    call_with_clock_offset(offset, laptop.start_daemon)
    assert start_nodes(cluster.servers + [writer]) and laptop.wait_until_ready() and writer.wait_for_state("synced", 120)
    writer.write_file("plan.dwg", b"version 1")
    assert writer.wait_for_state("acknowledged", 120)
    time.sleep(32)
    writer.write_file("plan.dwg", b"version 2")
    writer.write_file("report.pdf", b"report")
    assert writer.wait_for_state("acknowledged", 120)
    time.sleep(30)
    writer.write_file("plan.dwg", b"damaged")
    assert writer.wait_for_state("acknowledged", 120) and laptop.wait_for_state("synced", 60)

    versions = laptop.call_api("history", folder="a", path="plan.dwg", limit=2)["versions"]
    age_seconds = round(time.time() - versions[1]["time_millis"] / 1000) - 15
    result = call_with_clock_offset(offset, run_command, "restore", "a", "--at", f"{age_seconds}s", "--remove-new", "--home", laptop.home)
    log_message(f"restore --at {age_seconds}s:", result.returncode, result.stdout, result.stderr)
    assert laptop.wait_for_state("acknowledged", 60) and writer.wait_for_state("synced", 60)
    contents = {path: writer.read_file(path) for path in list_files(writer.root)}
    if result.returncode == 0 and contents != {"plan.dwg": b"version 2", "report.pdf": b"report"}:
        violations.append(f"restore exited with 0 and published {contents}; expected version 2 and report.pdf")
    exit_with_result(violations + cluster.list_exited_nodes())
