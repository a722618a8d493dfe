"""A discard in a read-only folder drops a change of a directory's permissions."""
from harness import *

is_control = "control" in sys.argv[1:]


def run_discard(cluster: Cluster, laptop: Device, desktop: Device) -> None:
    write_file(desktop.root / "Library" / "door.dwg", b"door")
    cluster.wait_for_sync()
    cluster.run_command("admin", "share", "a", laptop.name, "--read-only", "--home", cluster.directory / "admin")
    time.sleep(4)
    (laptop.root / ("Library/door.dwg" if is_control else "Library")).chmod(0o700)
    time.sleep(3)
    result = laptop.run_command("discard", "a", check=False)
    print(result.stdout, result.stderr, flush=True)
    check_equal("exit code of the discard", result.returncode, 0)
    check_equal("exit code of the wait", laptop.wait_for_state("synced", 15), 0)


os.umask(0o022)
run_scenario(run_discard)
