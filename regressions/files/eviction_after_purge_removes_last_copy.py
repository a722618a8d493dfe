"""A device with files on demand must keep the files that it could not fetch again.

Promise: docs/administration.md: after a purge "Devices keep their files", and after `unshare` the device's files
stay; docs/architecture.md, I8: local bytes are destroyed only when they are known to be on the grid.
Steps: the laptop has a cache of 5M with two files of 2 MB. The administrator retires and purges the folder
(`cache`, `free`), or unshares it (`unshare`), and `flette status` says so. Then the user saves a new file of 4 MB in the
directory, or runs `flette free` (`free`).
Expected: both files stay.
Got: they are removed, and `flette open` cannot fetch them. After the purge, no server has them.
Control: the device keeps its access, so that `flette open` fetches them again.
"""
from harness import *

IS_CONTROL = sys.argv[-1] == "control"
IS_FREE = "free" in sys.argv[1:]
IS_UNSHARE = "unshare" in sys.argv[1:]
EVICTION_TIMEOUT_SECONDS = 135


def test_eviction(cluster, laptop):
    laptop.run_command("folder", "on-demand", "a", "--cache", "5M")
    files = {name: os.urandom(2_000_000) for name in ("Issued/plan.pdf", "Issued/section.pdf")}
    for name, content in files.items():
        write_file(laptop.root / name, content)
    cluster.wait_for_sync()
    if not IS_CONTROL:
        commands = [("unshare", "a", laptop.name)] if IS_UNSHARE else [
            ("retire-folder", "a"), ("purge-folder", "a", "--force")]
        for command in commands:
            cluster.run_command("admin", *command, "--home", cluster.directory / "admin")
        if not wait_until(lambda: laptop.get_status()["problems"]):
            raise RuntimeError("the laptop has not lost its access")
    if IS_FREE:
        print(laptop.run_command("free", "a/Issued", check=False).stdout)
    else:
        write_file(laptop.root / "summary.pdf", os.urandom(4_000_000))
        wait_until(lambda: not all((laptop.root / name).exists() for name in files), EVICTION_TIMEOUT_SECONDS, 1)
        time.sleep(2)
    for name, content in files.items():
        if not (laptop.root / name).exists():
            print(name, "was evicted;", laptop.run_command("open", f"a/{name}", "--no-launch", check=False).stderr)
        check_equal(f"{name} is on the laptop or can be fetched", read_file(laptop.root / name) == content, True)


run_scenario(test_eviction, device_count=1)
