"""A cancelled reduction without --force must not apply at once when an administrator home is restored; needs faketime."""
import glob
from harness import *

is_control, violations = "control" in sys.argv[1:], []


def run_admin(home, *arguments):
    result = run_command("admin", *arguments, "--home", home)
    log_message("admin", *arguments[:3], "->", result.returncode, (result.stdout + result.stderr).strip()[:300])
    return result.returncode == 0


def set_clock_offset(offset):
    """Gives all later child processes the wall-clock offset, such as "+25h"."""
    prefix = os.path.dirname(os.path.dirname(shutil.which("faketime")))
    os.environ.update({"LD_PRELOAD": glob.glob(f"{prefix}/lib/*/faketime/libfaketimeMT.so.1")[0], "FAKETIME": offset,
                       "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0", "NO_FAKE_STAT": "1",
                       # A daemon deletes the flette-sqlite-* directories in java.io.tmpdir that are old by its own clock.
                       "JAVA_TOOL_OPTIONS": f"-Djava.io.tmpdir={tempfile.mkdtemp(dir=cluster.directory)}"})
    for node in cluster.nodes:
        node.java_options = f"-Djava.io.tmpdir={tempfile.mkdtemp(dir=cluster.directory)}"


with Cluster("cancelled-reduction-applies-at-once", 16000, server_count=10, device_count=1) as cluster:
    (writer,), home, backup = cluster.devices, f"{cluster.directory}/admin", f"{cluster.directory}/admin-backup"
    # The operator mistypes the retention, without --force, and cancels it in time. The control's backup follows the publication.
    assert run_admin(home, "set-retention", "a", "5s", "--offline")
    if not is_control:
        shutil.copytree(home, backup)
    assert start_nodes(cluster.servers) and run_admin(home, "publish")
    if is_control:
        shutil.copytree(home, backup)
    time.sleep(3)
    assert run_admin(home, "set-retention", "a", "30d")

    # Three days pass on every node.
    for server in cluster.servers:
        server.stop_daemon(signal.SIGTERM)
    set_clock_offset("+3d")
    assert start_nodes(cluster.nodes) and writer.wait_for_state("synced", 120)
    writer.write_file("plan.dwg", b"version 1")
    assert writer.wait_for_state("acknowledged", 120)
    first_version = writer.call_api("history", folder="a", path="plan.dwg", limit=1)["versions"][0]["version"]
    writer.write_file("plan.dwg", b"version 2")
    assert writer.wait_for_state("acknowledged", 120)

    shutil.rmtree(home)
    shutil.copytree(backup, home)
    log_message([line for line in run_command("admin", "list", "--home", home).stdout.splitlines() if line.startswith("folder")])
    # A restart only shortens the wait for the next checkpoint.
    writer.stop_daemon(signal.SIGTERM)
    assert start_nodes([writer])
    time.sleep(35)

    output_path = f"{cluster.directory}/restored.dwg"
    result = run_command("restore", "a/plan.dwg", "--version", first_version, "--output", output_path, "--home", writer.home)
    if read_file(output_path) != b"version 1":
        violations.append(f"version 1 is not restorable 35 s after 'admin list' in the restored home: {result.stderr.strip()}")
    exit_with_result(violations + cluster.list_exited_nodes())
