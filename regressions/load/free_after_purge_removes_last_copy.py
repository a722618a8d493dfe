"""A device must not free the files of a folder that the servers have purged.

Usage: free_after_purge_removes_last_copy.py [cache] [control]

Promises: after a purge, devices keep their files (docs/administration.md). `free` removes files "from this device only"
(docs/commands.md). Local bytes are destroyed only when they are known to be on the grid (I8, docs/architecture.md).
Steps: a device with files on demand opens three files. The administrator retires and purges the folder, and the device's status
shows that. The user runs `flette free`. With `cache`, the files exceed the cache size instead, and nobody runs a command.
Expected: the files stay, since no server has them.
Got: they are deleted, and `free` exits with 0.
Control: the folder stays in use, so `flette open` downloads the files again.
"""
import os, shutil, signal, sys, time
from harness import Cluster, exit_with_result, log_message, run_command, start_nodes, wait_until

IS_CONTROL: bool = "control" in sys.argv[1:]
USES_CACHE_LIMIT: bool = "cache" in sys.argv[1:]

with Cluster("free-after-purge-removes-last-copy", 26500, server_count=10, device_count=2) as cluster:
    writer, laptop = cluster.devices
    admin_home: str = f"{cluster.directory}/admin"
    contents_by_path: dict[str, bytes] = {f"Drawings/plan-{index}.dwg": os.urandom(600_000) for index in range(3)}
    run_command("folder", "on-demand", "a", "--cache", "1M" if USES_CACHE_LIMIT else "1G", "--home", laptop.home).check_returncode()
    assert start_nodes(cluster.nodes)
    for path, content in contents_by_path.items():
        writer.write_file(path, content)
    assert writer.wait_for_state("acknowledged", 120) and laptop.wait_for_state("synced", 120)
    writer.stop_daemon(signal.SIGTERM)
    shutil.rmtree(writer.home)
    for path in contents_by_path:
        run_command("open", f"a/{path}", "--no-launch", "--home", laptop.home).check_returncode()

    if not IS_CONTROL:
        run_command("admin", "retire-folder", "a", "--home", admin_home).check_returncode()
        run_command("admin", "purge-folder", "a", "--force", "--home", admin_home).check_returncode()
        assert wait_until(lambda: laptop.get_status().get("problems"), 60) is not None
        time.sleep(5)
        log_message(laptop.get_status())
    assert all(os.path.exists(f"{laptop.root}/{path}") for path in contents_by_path)
    if USES_CACHE_LIMIT:
        wait_until(lambda: not all(os.path.exists(f"{laptop.root}/{path}") for path in contents_by_path), 150)
    else:
        result = run_command("free", "a/Drawings", "--home", laptop.home)
        log_message("free: exit code", result.returncode, result.stdout + result.stderr)

    violations: list[str] = []
    for path, content in contents_by_path.items():
        if laptop.read_file(path) != content:
            result = run_command("open", f"a/{path}", "--no-launch", "--home", laptop.home)
            if laptop.read_file(path) != content:
                violations.append(f"the last copy of {path} was deleted: {result.stderr.strip()}")
    exit_with_result(violations)
