"""A claim must follow its directory's rename, and leave no mode behind. Argument: save, exchange or control."""
import os, subprocess, sys
from harness import Cluster, exit_with_result, run_command, start_nodes

COMMANDS = {"save": "mv D F; sed -i s/1/3/ F/a", "exchange": "mv D T; mv F D; mv T F", "control": "mv D F; sleep 5; sed -i s/1/3/ F/a"}


def wait_until_synced(devices):
    for state in ("acknowledged", "synced"):
        for device in devices:
            if not device.wait_for_state(state, 90):
                raise TimeoutError(f"{device.name} is not {state}")


with Cluster("claim-after-directory-rename", 24000, server_count=10) as cluster:
    claimer, colleague = cluster.devices
    claimer.write_file("D/a", b"1")
    if sys.argv[1] == "exchange":
        claimer.write_file("F/a", b"2")
    start_nodes(cluster.nodes)
    wait_until_synced(cluster.devices)
    run_command("claim", "a/D/a", "--for", "1h", "--home", claimer.home).check_returncode()
    wait_until_synced(cluster.devices)
    subprocess.run(["sh", "-ec", COMMANDS[sys.argv[1]]], cwd=colleague.root, check=True)
    wait_until_synced(cluster.devices)
    release = run_command("release", "a/F/a", "--home", claimer.home)
    wait_until_synced(cluster.devices)
    violations = [release.stderr] if release.returncode else []
    violations += [f"F/a is read-only on {device.name}" for device in cluster.devices if not os.stat(f"{device.root}/F/a").st_mode & 0o200]
exit_with_result(violations)
