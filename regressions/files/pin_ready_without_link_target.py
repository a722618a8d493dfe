"""`flette pin` must not report a path as ready for offline use while its files cannot be read offline.

Promise: docs/daily-use.md: "The laptop may leave once that line appears".
Steps, `link`: Current is a symbolic link to the directory Rev2, which the laptop has never fetched. `flette pin
a/Current`. Steps, `move`: `mv Rev2 Trip/ && flette pin a/Trip`, where only the directories are on the laptop.
The working copy is read as soon as the command returns. `move` passes if the command starts over 1 s after the rename.
Expected: the command fails, or the 20 files can be read below the pinned path.
Got: "ready for offline use" and exit code 0, without the files.
Control: `link` pins Rev2 too; `move` waits for the rename's acknowledgement before the pin.
"""
from harness import *

IS_CONTROL = sys.argv[-1] == "control"
IS_MOVE = "move" in sys.argv[1:]
FILE_COUNT = 20


def test_pin(cluster, laptop, desktop):
    laptop.run_command("folder", "on-demand", "a")
    for index in range(FILE_COUNT):
        write_file(desktop.root / f"Rev2/{index}.dwg", os.urandom(500_000))
    (desktop.root / "Current").symlink_to("Rev2")
    (desktop.root / "Trip").mkdir()
    cluster.wait_for_sync()
    if IS_MOVE:
        for name in ("Rev2", "Trip"):
            laptop.run_command("open", f"a/{name}", "--no-launch")
        (laptop.root / "Rev2").rename(laptop.root / "Trip/Rev2")
        if IS_CONTROL:
            cluster.wait_for_sync()
    elif IS_CONTROL:
        laptop.run_command("pin", "a/Rev2")
    result = laptop.run_command("pin", "a/Trip" if IS_MOVE else "a/Current", check=False)
    print(result.stdout, result.stderr)
    if result.returncode == 0:
        directory = laptop.root / ("Trip/Rev2" if IS_MOVE else "Current")
        readable_count = sum(read_file(directory / f"{index}.dwg") is not None for index in range(FILE_COUNT))
        check_equal("files that can be read offline", readable_count, FILE_COUNT)


run_scenario(test_pin)
