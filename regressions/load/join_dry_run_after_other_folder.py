"""`folder join --dry-run` must predict the uploads and conflicts of a directory that another folder has used.

Usage: join_dry_run_after_other_folder.py [--control]

Promise: the dry run lists what would happen to each file (docs/commands.md).
Steps: a device leaves folder a, and joins folder b at the same directory. It has only.dwg, and plan.dwg, of which b has another version.
Expected: the dry run lists an upload and a conflict, as the join then makes them.
Got: "2 outdated, 0 upload, 0 conflict", so both would be updated or removed. The join publishes both to the members of b.
Control: `.flette` is removed before the dry run.
"""
import os, shutil, sys
from harness import Cluster, exit_with_result, log_message, read_file, run_command, start_nodes, wait_until

IS_CONTROL: bool = "--control" in sys.argv[1:]

with Cluster("join-dry-run-after-other-folder", 26900, server_count=10) as cluster:
    device, colleague = cluster.devices
    admin_home, colleague_root = f"{cluster.directory}/admin", f"{cluster.directory}/b"
    device.write_file("only.dwg", b"only in a")
    device.write_file("plan.dwg", b"plan of a")
    os.mkdir(colleague_root)
    with open(f"{colleague_root}/plan.dwg", "wb") as stream:
        stream.write(b"another plan of b")
    assert start_nodes(cluster.nodes) and device.wait_for_state("acknowledged", 120)
    run_command("admin", "create-folder", "b", "--home", admin_home).check_returncode()
    run_command("admin", "share", "b", device.name, colleague.name, "--home", admin_home).check_returncode()
    run_command("folder", "join", "b", colleague_root, "--home", colleague.home).check_returncode()
    run_command("wait", "--until", "acknowledged", "--timeout", 120, "--home", colleague.home).check_returncode()
    run_command("folder", "leave", "a", "--home", device.home).check_returncode()
    if IS_CONTROL:
        shutil.rmtree(f"{device.root}/.flette")

    lines: list[str] = run_command("folder", "join", "b", device.root, "--dry-run", "--home", device.home).stdout.splitlines()
    log_message(lines)
    run_command("folder", "join", "b", device.root, "--home", device.home).check_returncode()
    assert wait_until(lambda: read_file(f"{colleague_root}/only.dwg") and any(".conflict-" in name for name in os.listdir(colleague_root)), 60) is not None
    exit_with_result([f"the dry run lacks '{line}', which the join made" for line in ("upload only.dwg", "conflict plan.dwg") if line not in lines])
