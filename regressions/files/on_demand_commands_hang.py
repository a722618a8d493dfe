"""`flette pin` and `flette free` must return if their folder cannot make progress.

Promise: docs/commands.md: a command exits with 1 for a failure. Neither command has a timeout option, `pin` fails on
an offline device, and `open` fails at once without access.
Steps, `pin`: the folder is unshared, and `flette status` says so. The user pins an absent file.
Steps, `free`: the root is missing, as on an unplugged disk. The user frees a pinned file.
Expected: an error within 40 s.
Got: the command prints nothing and does not return.
Control: the folder stays shared, and its root stays.
"""
from harness import *

IS_CONTROL = sys.argv[-1] == "control"
COMMAND = "free" if "free" in sys.argv[1:] else "pin"
COMMAND_TIMEOUT_SECONDS = 40


def test_command(cluster, laptop, desktop):
    laptop.run_command("folder", "on-demand", "a")
    write_file(desktop.root / "plan.dwg", b"plan")
    cluster.wait_for_sync()
    if COMMAND == "free":
        laptop.run_command("pin", "a/plan.dwg")
    if not IS_CONTROL:
        if COMMAND == "free":
            laptop.root.rename(cluster.temporary_directory / "unplugged")
        else:
            cluster.run_command("admin", "unshare", "a", laptop.name, "--home", cluster.directory / "admin")
        if not wait_until(lambda: laptop.get_status()["problems"]):
            raise RuntimeError("the status has no problem")
    process = subprocess.Popen([os.environ["FLETTE_BINARY"], COMMAND, "a/plan.dwg", "--home", laptop.home])
    check_equal("the command has returned", wait_until(lambda: process.poll() is not None, COMMAND_TIMEOUT_SECONDS), True)
    process.kill()
    process.wait()


run_scenario(test_command)
