"""An undo must not remove a version that a colleague saves while the undo downloads the file.

Promise: docs/history.md: an undo "leaves everyone else's work"; README.md: no version is lost silently.
Steps: the damaged device and the first colleague save plan.dwg concurrently. The laptop has files on demand, has
never fetched it, and undoes the damaged device at 2 Mbit/s. Meanwhile the second colleague saves a repair over the
damaged version, and that is acknowledged.
Expected: the versions of both colleagues stay in the working copies.
Got: the second colleague's version is removed on every device. The undo exits with 0 and does not name it.
Control: the second colleague saves before the undo.
"""
from harness import *

IS_CONTROL = sys.argv[1:] == ["control"]
FILE_BYTES = 2_000_000


def test_undo(cluster, laptop, damaged, first, second):
    with open(laptop.home / "device.conf", "a") as settings:
        settings.write("download_limit = 2 Mbit/s\n")
    laptop.run_command("folder", "on-demand", "a")
    write_file(first.root / "plan.dwg", b"base")
    cluster.wait_for_sync()
    time.sleep(1)
    since_millis = int(time.time() * 1000)
    first.run_command("pause")
    first_content, damaged_content, second_content = os.urandom(FILE_BYTES), os.urandom(FILE_BYTES), b"repair"
    write_file(first.root / "plan.dwg", first_content)
    write_file(damaged.root / "plan.dwg", damaged_content)
    if not wait_until(lambda: read_file(second.root / "plan.dwg") == damaged_content):
        raise RuntimeError("the damaged version did not reach the second colleague")
    second.run_command("pause")
    write_file(second.root / "plan.dwg", second_content)
    first.run_command("resume")
    first.run_command("wait", "--until", "acknowledged")
    if IS_CONTROL:
        second.run_command("resume")
        second.run_command("wait", "--until", "acknowledged")
    undo = subprocess.Popen([os.environ["FLETTE_BINARY"], "undo", "a", "--device", damaged.name, "--since",
                             str(since_millis), "--home", laptop.home])
    if not IS_CONTROL:
        if not wait_until(lambda: laptop.get_status()["download_count"] > 0 or undo.poll() is not None):
            raise RuntimeError("the undo started no download")
        time.sleep(3)
        second.run_command("resume")
        second.run_command("wait", "--until", "acknowledged")
    print("exit code of the undo:", undo.wait(180))
    cluster.wait_for_sync(120)
    for device in (first, second):
        contents = read_tree(device.root).values()
        check_equal(f"{device.name} has the first colleague's version", first_content in contents, True)
        check_equal(f"{device.name} has the second colleague's version", second_content in contents, True)


run_scenario(test_undo, device_count=4)
