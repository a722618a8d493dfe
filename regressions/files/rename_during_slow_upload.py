"""The rename of a directory with a running large upload holds back neither remote edits nor saves in it."""
from harness import *

is_control = "control" in sys.argv[1:]


def run_upload(cluster, laptop, desktop):
    for name in ("plan.dwg", "notes.txt"):
        write_file(desktop.root / "Draft" / name, b"base")
    cluster.wait_for_sync()
    with open(laptop.home / "device.conf", "a") as configuration:
        configuration.write("\nupload_limit = 2 Mbit/s\n")
    laptop.run_command("reload")
    cluster.wait_for_sync()

    # The upload of 20 MB takes about 270 s at this limit.
    write_file(laptop.root / "Draft" / "scan.e57", os.urandom(20_000_000))
    time.sleep(6)
    name = "Draft" if is_control else "Final"
    (laptop.root / "Draft").rename(laptop.root / name)
    time.sleep(4)
    write_file(laptop.root / name / "notes.txt", b"edit by laptop")
    write_file(desktop.root / "Draft" / "plan.dwg", b"edit by desktop") if (desktop.root / "Draft").exists() else \
        write_file(desktop.root / name / "plan.dwg", b"edit by desktop")
    desktop.run_command("wait", "--until", "acknowledged", "--timeout", 60)

    def get_arrivals():
        return {"remote edit on the laptop": read_file(laptop.root / name / "plan.dwg") == b"edit by desktop",
                "laptop's save on the desktop": read_file(desktop.root / name / "notes.txt") == b"edit by laptop"}

    start_time = time.monotonic()
    wait_until(lambda: all(get_arrivals().values()))
    print(f"after {time.monotonic() - start_time:.0f} s:", laptop.run_command("status").stdout)
    for description, has_arrived in get_arrivals().items():
        check_equal(description, has_arrived, True)


run_scenario(run_upload)
