"""The "Lost grid" procedure must not publish the read-only mode that a colleague's claim has set.

Usage: new_grid_publishes_claim_mode.py [--control | --without-leave]

Promise: a claim's mode changes are never published, and the file is writable once the claim ends (docs/claims.md).
Steps: d001 claims plan.dwg, so d000 has it with mode 0444. All servers are lost. As docs/recovery.md says, both devices leave the folder, stop and move
`.flette` out of their working copies. They join a new grid at the same directories, d000 first.
Expected: plan.dwg is writable on both devices, since the new grid has no claim.
Got: mode 0444 on both, also on the device of the user who was editing it.
Control: d001 releases the claim before the loss. With --without-leave, the devices omit the step that leaves the folder.
"""
import os, shutil, signal, stat, sys, tempfile
from harness import Cluster, exit_with_result, run_command, start_nodes, wait_until

IS_CONTROL: bool = "--control" in sys.argv[1:]


def is_writable(root: str) -> bool:
    return bool(os.stat(f"{root}/plan.dwg").st_mode & stat.S_IWUSR)


with tempfile.TemporaryDirectory() as working_copy_directory:
    with Cluster("new-grid-publishes-claim-mode", 16200, server_count=10) as cluster:
        colleague, claimer = cluster.devices
        assert start_nodes(cluster.nodes)
        claimer.write_file("plan.dwg", b"plan")
        assert claimer.wait_for_state("acknowledged", 120) and colleague.wait_for_state("synced", 120)
        run_command("claim", "a/plan.dwg", "--for", "1d", "--home", claimer.home).check_returncode()
        assert wait_until(lambda: not is_writable(colleague.root), 60) is not None
        if IS_CONTROL:
            run_command("release", "a/plan.dwg", "--home", claimer.home).check_returncode()
            assert wait_until(lambda: is_writable(colleague.root), 60) is not None
        for server in cluster.servers:
            server.stop_daemon()
        for device in cluster.devices:
            if "--without-leave" not in sys.argv[1:]:
                run_command("folder", "leave", "a", "--force", "--home", device.home).check_returncode()
            device.stop_daemon(signal.SIGTERM)
            shutil.move(f"{device.root}/.flette", f"{working_copy_directory}/{device.name}.flette")
            os.rename(device.root, f"{working_copy_directory}/{device.name}")

    with Cluster("new-grid-publishes-claim-mode", 16200, server_count=10) as cluster:
        assert start_nodes(cluster.nodes)
        for device in cluster.devices:
            device.root = f"{working_copy_directory}/{device.name}"
            run_command("folder", "leave", "a", "--force", "--home", device.home).check_returncode()
            run_command("folder", "join", "a", device.root, "--home", device.home).check_returncode()
            run_command("wait", "--until", "synced", "--timeout", 120, "--home", device.home).check_returncode()
        assert all(device.wait_for_state("synced", 120) and not device.get_status().get("claims") for device in cluster.devices)
        exit_with_result([f"plan.dwg is read-only on {device.name} without a claim" for device in cluster.devices
                          if not is_writable(device.root)])
