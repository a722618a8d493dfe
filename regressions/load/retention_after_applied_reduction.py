"""A change of the retention must start from the retention in effect, not from one that an earlier reduction has ended; needs faketime."""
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


with Cluster("retention-after-applied-reduction", 16000, server_count=10, device_count=1, retention="90d") as cluster:
    home = f"{cluster.directory}/admin"
    assert start_nodes(cluster.servers)
    assert run_admin(home, "set-retention", "a", "7d", *(["--force"] if is_control else []))
    time.sleep(3)

    # Three days pass on every node.
    for server in cluster.servers:
        server.stop_daemon(signal.SIGTERM)
    set_clock_offset("+3d")
    assert start_nodes(cluster.servers)
    assert "retention 7d" in run_command("admin", "list", "--home", home).stdout
    assert run_admin(home, "set-retention", "a", "14d")
    line = next(line for line in run_command("admin", "list", "--home", home).stdout.splitlines() if line.startswith("folder a"))
    if " 90d" in line:  # Without the space, the random folder ID can match.
        violations.append(f"after a raise from 7d to 14d, admin list shows: {line}")
    exit_with_result(violations + cluster.list_exited_nodes())
