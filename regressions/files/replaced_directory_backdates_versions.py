"""A restore to a time before a directory was replaced by a prepared one returns the former content."""
from harness import *

is_control = "control" in sys.argv[1:]


def run_replacement(cluster: Cluster, laptop: Device, desktop: Device) -> None:
    plans = laptop.root / "Plans"
    prepared = cluster.temporary_directory / "Plans"
    write_file(plans / "plan.dwg", b"approved")
    write_file(prepared / "plan.dwg", b"replacement")
    cluster.wait_for_sync()
    time.sleep(3)
    restore_millis = int(time.time() * 1000)
    time.sleep(3)
    shutil.rmtree(plans)
    if is_control:
        shutil.copytree(prepared, plans)
    else:
        prepared.rename(plans)
    cluster.wait_for_sync()
    print(desktop.run_command("history", "a/Plans").stdout, flush=True)
    result = desktop.run_command("restore", "a/Plans", "--at", restore_millis, "--remove-new")
    print(result.stdout, flush=True)
    check_equal("restored content", read_file(desktop.root / "Plans" / "plan.dwg"), b"approved")


run_scenario(run_replacement)
