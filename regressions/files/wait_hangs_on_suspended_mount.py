"""`flette wait` must end within its timeout while `flette mount` is suspended. Needs fuse3.

Promise: docs/commands.md: `wait` exits with 0 once the changes are acknowledged, and with 1 after its timeout.
Steps: `flette mount` is suspended, as by Ctrl-Z. A file is saved in the working copy, and `flette wait --timeout 10` runs.
Expected: the command ends.
Got: it prints nothing, and runs until the mount continues.
Control: the mount is not suspended.
"""
from harness import *

IS_CONTROL = sys.argv[1:] == ["control"]
WAIT_TIMEOUT_SECONDS = 10
EXIT_TIMEOUT_SECONDS = 40


def test_wait(cluster, laptop):
    laptop.run_command("folder", "on-demand", "a")
    cluster.wait_for_sync()
    binary = os.environ["FLETTE_BINARY"]
    mount_point = cluster.temporary_directory / "mount"
    mount = subprocess.Popen([binary, "mount", "a", mount_point, "--home", laptop.home], stdout=subprocess.PIPE, text=True)
    try:
        if "is mounted" not in mount.stdout.readline():
            raise RuntimeError("flette mount did not start")
        if not IS_CONTROL:
            mount.send_signal(signal.SIGSTOP)
        write_file(laptop.root / "notes.txt", b"saved")
        command = subprocess.Popen([binary, "wait", "--until", "acknowledged", "--timeout", str(WAIT_TIMEOUT_SECONDS), "--home", laptop.home])
        check_equal("wait has ended", wait_until(lambda: command.poll() is not None, EXIT_TIMEOUT_SECONDS), True)
        mount.send_signal(signal.SIGCONT)
        command.wait()
    finally:
        mount.send_signal(signal.SIGCONT)
        subprocess.run(["fusermount3", "-u", "-z", mount_point], check=False)
        mount.kill()
        mount.wait()


run_scenario(test_wait, device_count=1)
