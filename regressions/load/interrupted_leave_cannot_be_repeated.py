"""A repeated `folder leave` must finish what an interrupted one has begun.

Usage: interrupted_leave_cannot_be_repeated.py (claim | archive) [--control]

Promises: the commands are safe to repeat (docs/commands.md). `folder leave` makes claimed files writable, on which the steps for a
lost grid rely (docs/claims.md, docs/recovery.md). `--delete-archived` deletes the archived files and lists the others (docs/milestones.md).
Steps: `folder leave` gets SIGHUP, as from a closed terminal, once it has changed device.conf, and is repeated. With `claim`, a colleague has
claimed plan.dwg, and the option is --force. With `archive`, the folder is archived, and the option is --delete-archived.
Expected: plan.dwg is writable, or deleted, and the index is gone.
Got: "folder 'a' is not joined". With `claim`, the exit code is 0 and plan.dwg stays read-only. With `archive`, plan.dwg stays, and an archived
folder cannot be joined again to repeat the comparison.
Control: the first command is not interrupted.
"""
import os, signal, stat, subprocess, sys
from harness import FLETTE_BINARY, Cluster, exit_with_result, log_message, read_file, run_command, start_nodes, wait_until

IS_CONTROL: bool = "--control" in sys.argv[1:]
IS_ARCHIVED: bool = "archive" in sys.argv[1:]

with Cluster("interrupted-leave-cannot-be-repeated", 26200, server_count=10) as cluster:
    device, colleague = cluster.devices
    plan_path: str = f"{device.root}/plan.dwg"
    assert start_nodes(cluster.nodes)
    colleague.write_file("plan.dwg", b"plan")
    assert colleague.wait_for_state("acknowledged", 120) and device.wait_for_state("synced", 120)
    if IS_ARCHIVED:
        run_command("admin", "archive-folder", "a", "--keep", "10y", "--home", f"{cluster.directory}/admin").check_returncode()
    else:
        run_command("claim", "a/plan.dwg", "--for", "1d", "--home", colleague.home).check_returncode()
        assert wait_until(lambda: not os.stat(plan_path).st_mode & stat.S_IWUSR, 60) is not None

    arguments = ["folder", "leave", "a", "--delete-archived" if IS_ARCHIVED else "--force", "--home", device.home]
    process = subprocess.Popen([FLETTE_BINARY, *arguments])
    if not IS_CONTROL:
        assert wait_until(lambda: b"folder.a" not in read_file(f"{device.home}/device.conf"), 120, interval=0.002) is not None
        process.send_signal(signal.SIGHUP)
    assert (process.wait() == 0) == IS_CONTROL
    result = run_command(*arguments)
    log_message("repetition: exit code", result.returncode, result.stdout, result.stderr, os.listdir(f"{device.home}/state"))

    violations: list[str] = []
    if IS_ARCHIVED and os.path.exists(plan_path):
        violations.append(f"the archived plan.dwg stays, and the repetition exits with {result.returncode}: {result.stderr.strip()}")
    if not IS_ARCHIVED and not os.stat(plan_path).st_mode & stat.S_IWUSR:
        violations.append(f"plan.dwg stays read-only after a `folder leave` with exit code {result.returncode}")
    exit_with_result(violations)
