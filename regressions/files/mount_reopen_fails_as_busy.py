"""In the mount, an open for writing succeeds while no program has a lock or another version. Needs fuse3.

Promise: docs/on-demand.md: EBUSY only for a file that is locked in the working copy, or whose earlier version is open.
Steps: three shells each run `echo LINE >> job.log` 10,000 times in the mount. No colleague changes the file.
Expected: no error, and 30,000 lines on the desktop.
Got: some opens fail with "Device or resource busy", so their lines are missing.
With --control another descriptor keeps the file open for writing, so no close is the last one.
"""
from harness import *
from mount_harness import mount_folder

WRITER_COUNT = 3
LINE_COUNT = 10_000


def test_appends(cluster, laptop, desktop):
    laptop.run_command("folder", "on-demand", "a")
    with mount_folder(laptop) as mount_point, contextlib.ExitStack() as stack:
        write_file(mount_point / "job.log", b"")
        if "--control" in sys.argv:
            stack.enter_context((mount_point / "job.log").open("ab"))
        command = ["bash", "-c", f"for index in $(seq {LINE_COUNT}); do echo $index >> job.log; done 2>&1"]
        writers = [subprocess.Popen(command, cwd=mount_point, stdout=subprocess.PIPE, text=True) for _ in range(WRITER_COUNT)]
        errors = [line for writer in writers for line in writer.communicate()[0].splitlines()]
    cluster.wait_for_sync()
    check_equal("errors of the shells", errors, [])
    check_equal("line count on the desktop", len(read_file(desktop.root / "job.log").splitlines()), WRITER_COUNT * LINE_COUNT)


run_scenario(test_appends)
