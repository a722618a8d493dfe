"""An overwrite in the mount must not delete the file if the daemon is not running. Needs fuse3.

Promise: BR6 and BR9. A full working copy accepts the save, and publishes it later.
Steps: the laptop has read plan.dwg through the mount. Its daemon stops, as for an upgrade. `tar -x` extracts a newer
plan.dwg there, by an unlink and a creation. The daemon starts again.
Expected: the colleague has plan.dwg, with either content.
Got: the unlink succeeds, the creation fails with EIO, and the file is deleted on every device.
Control (--control): the daemon keeps running.
"""
from harness import *
from mount_harness import mount_folder

IS_CONTROL = sys.argv[1:] == ["--control"]


def test_overwrite_without_daemon(cluster, laptop, desktop):
    laptop.run_command("folder", "on-demand", "a")
    write_file(desktop.root / "plan.dwg", b"first version")
    source_directory = cluster.temporary_directory / "source"
    write_file(source_directory / "plan.dwg", b"second version")
    cluster.wait_for_sync()
    with mount_folder(laptop) as mount:
        read_file(mount / "plan.dwg")
        cluster.wait_for_sync()
        if not IS_CONTROL:
            laptop.stop_daemon()
        subprocess.run(f"tar -cf - -C {source_directory} plan.dwg | tar -xf -", shell=True, cwd=mount, check=False)
        cluster.start_nodes()
        cluster.wait_for_sync()
    check_equal("the colleague's files", list(read_tree(desktop.root)), ["plan.dwg"])


run_scenario(test_overwrite_without_daemon)
