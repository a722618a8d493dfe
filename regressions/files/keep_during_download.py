"""resolve --keep-newest ends the conflict or exits with 1, also while one of its versions is being downloaded."""
from harness import *

is_control = "control" in sys.argv[1:]


def run_resolution(cluster, first, second, third):
    write_file(first.root / "plan.dwg", b"base")
    cluster.wait_for_sync()
    with open(first.home / "device.conf", "a") as config_file:
        config_file.write("download_limit = 4 Mbit/s\n")
    first.run_command("reload")
    for device in cluster.devices:
        device.run_command("pause")
    for device, content in ((third, os.urandom(12 << 20)), (second, b"second"), (first, b"first")):
        write_file(device.root / "plan.dwg", content)
        time.sleep(2)
    for device in cluster.devices:
        device.run_command("resume")
        device.wait_for_state("acknowledged")
    if is_control:
        cluster.wait_for_sync(120)
    elif not wait_until(lambda: len(list(first.root.glob("plan.conflict-*"))) == 1):
        raise RuntimeError("the small conflict copy did not arrive before the large one")
    time.sleep(2)
    result = first.run_command("resolve", "a/plan.dwg", "--keep-newest", check=False)
    print(f"exit_code={result.returncode} {result.stdout}{result.stderr}")
    cluster.wait_for_sync(120)
    if result.returncode == 0 or is_control:
        for device in cluster.devices:
            check_equal(f"conflicts on {device.name}", device.list_conflict_paths(), [])


run_scenario(run_resolution, device_count=3)
