"""`restore --remove-new` must not expose a version that has only ever been in an owner-only directory.

Promise: docs/history.md ("A restore into the working copy lifts no owner-only restriction").
Steps: Private has mode 700. d000 exchanges Private/plan.txt and Shared/plan.txt, and saves a secret in
Private/plan.txt. Shared/plan.txt is open for writing while d000 restores the time before, with --remove-new.
Expected: no device has the secret where other users can read it.
Got: Shared/restore-plan.conflict-*.txt has the secret, with mode 644, on every device.

With the last argument `control`, the two files are not exchanged.
"""
from harness import *

IS_CONTROL = "control" in sys.argv[1:]
SECRET = b"secret"


def list_exposed_paths(root):
    return [path for path, content in read_tree(root).items() if content == SECRET
            and all((root / entry).stat().st_mode & 0o077 for entry in [Path(path), *Path(path).parents[:-1]])]


def test_restore_of_exchange(cluster, office, _laptop):
    private_path, shared_path = office.root / "Private/plan.txt", office.root / "Shared/plan.txt"
    private_path.parent.mkdir(mode=0o700)
    write_file(private_path, b"private")
    write_file(shared_path, b"shared")
    cluster.wait_for_sync()
    time.sleep(1)
    time_millis = int(time.time() * 1000)
    time.sleep(1)
    if not IS_CONTROL:
        temporary_path = private_path.with_name("other.txt")
        for source, target in [(private_path, temporary_path), (shared_path, private_path), (temporary_path, shared_path)]:
            source.rename(target)
            office.wait_for_state("acknowledged")
    write_file(private_path, SECRET)
    cluster.wait_for_sync()

    with open(shared_path, "r+b"):
        result = office.run_command("restore", office.root, "--at", time_millis, "--remove-new", check=False)
    print(result.stdout, result.stderr)
    cluster.wait_for_sync()
    for device in cluster.devices:
        check_equal(f"exposed files on {device.name}", list_exposed_paths(device.root), [])


run_scenario(test_restore_of_exchange)
