"""A restore makes a shared file owner-only because another file has the same bytes. Usage: SCRIPT [milestone] [control]

Promise (WC1, CO4, docs/history.md): a restore gives the tree of that time, and only a user's chmod makes a file owner-only.
Steps: Shared/plan.dwg has mode 0644, and its unrelated copy Private/plan.dwg mode 0600. Both exist at time T. Shared/plan.dwg
is deleted (argument `milestone`: overwritten), and the folder is restored to T.
Expected: Shared/plan.dwg has mode 0644 again.
Got: exit code 0, and it has mode 0600 on every device, so the other users of a shared computer cannot open it.
Control: the private file has other content.
"""
import os
import sys
import time

from harness import check_equal, run_scenario, write_file


def run_restore(cluster, author, _):
    shared_path, private_path = author.root / "Shared/plan.dwg", author.root / "Private/plan.dwg"
    write_file(shared_path, b"plan")
    write_file(private_path, b"other plan" if "control" in sys.argv else b"plan")
    private_path.chmod(0o600)
    cluster.wait_for_sync()
    if "milestone" in sys.argv:
        author.run_command("milestone", "create", "a", "Permit set", "--keep", "1y")
        source = ["--milestone", "Permit set"]
        write_file(shared_path, b"overwritten")
    else:
        time.sleep(1)
        source = ["--at", int(time.time() * 1000)]
        time.sleep(1)
        shared_path.unlink()
    cluster.wait_for_sync()

    print(author.run_command("restore", "a", *source).stdout)
    cluster.wait_for_sync()
    for device in cluster.devices:
        path = device.root / "Shared/plan.dwg"
        check_equal(f"{device.name}: content and mode", (path.read_bytes(), oct(path.stat().st_mode & 0o777)), (b"plan", "0o644"))


os.umask(0o022)
run_scenario(run_restore)
