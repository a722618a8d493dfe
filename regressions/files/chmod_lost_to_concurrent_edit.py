"""A file that its user has made owner-only stays so on that device when a concurrent edit arrives."""
from harness import *

is_control = "control" in sys.argv[1:]


def run_chmod(cluster, laptop, desktop):
    write_file(desktop.root / "salaries.txt", b"first")
    cluster.wait_for_sync()
    desktop.run_command("pause")
    (laptop.root / "salaries.txt").chmod(0o600)
    laptop.wait_for_state("acknowledged")
    if is_control:
        desktop.run_command("resume")
        cluster.wait_for_sync()
    write_file(desktop.root / "salaries.txt", b"second")
    desktop.run_command("resume")
    cluster.wait_for_sync()
    print("conflicts:", laptop.list_conflict_paths())
    modes = {path.name: oct(path.stat().st_mode & 0o777) for path in laptop.root.glob("salaries*")}
    check_equal("files that other users can read", {name: mode for name, mode in modes.items() if mode != "0o600"}, {})


os.umask(0o022)
run_scenario(run_chmod)
