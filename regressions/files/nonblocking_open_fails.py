"""The daemon never makes an application's open(O_WRONLY | O_NONBLOCK) of a synced file fail."""
from harness import *

is_control = "control" in sys.argv[1:]


def run_appends(cluster, device):
    path = device.root / "render.log"
    write_file(path, b"x")
    cluster.wait_for_sync()
    if is_control:
        device.stop_daemon()
    failure_count = 0
    deadline = time.monotonic() + 60
    while failure_count == 0 and time.monotonic() < deadline:
        try:
            descriptor = os.open(path, os.O_WRONLY | os.O_NONBLOCK | os.O_APPEND)
            os.write(descriptor, b"x")
            os.close(descriptor)
        except BlockingIOError:
            failure_count += 1
        time.sleep(0.0003)
    check_equal("count of opens that failed with EAGAIN", failure_count, 0)


run_scenario(run_appends, device_count=1)
