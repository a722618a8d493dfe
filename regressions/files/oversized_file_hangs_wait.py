"""A file above 128 GiB is listed as a blocked path, and wait ends."""
from harness import *

is_control = "control" in sys.argv[1:]


def run_wait(cluster, device):
    write_file(device.root / "plan.dwg", b"plan")
    with open(device.root / "machine.img", "wb") as image:
        image.truncate(2 << 20 if is_control else 129 << 30)  # The file is sparse.
    result = device.run_command("wait", "--until", "acknowledged", "--timeout", 70, check=False)
    print(f"exit_code={result.returncode} {result.stdout}{result.stderr}")
    check_equal("wait timed out", "not acknowledged after" in result.stderr, False)
    check_equal("blocked paths", [blocked["path"] for blocked in device.get_status()["blocked"]],
                [] if is_control else ["machine.img"])


run_scenario(run_wait, device_count=1)
