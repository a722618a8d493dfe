"""A stale save conflicts with a colleague's version, also if the daemon has crashed directly after installing that version.

Promise: BR3, BR9; docs/working-copy.md: the save of a lockless document conflicts with a version that no process has read.
Steps: the laptop loads a .psd file. The desktop saves a new version, and the laptop's daemon is killed as soon as a stat shows it.
The editor saves without a reload, once in place and once by a rename, and the daemon starts.
With --control, the daemon is killed 3 s after the install.
Expected: both devices have both versions.
"""
from harness import *

UNREAD_CONTENT = b"the colleague's unread version"
SAVE_METHODS = ["in_place", "rename", "in_place", "in_place"]


def test_stale_save(cluster, laptop, desktop):
    for index, method in enumerate(SAVE_METHODS):
        directory = f"{index}-{method}"
        path = laptop.root / directory / "facade.psd"
        write_file(desktop.root / directory / path.name, b"loaded")
        cluster.wait_for_sync()
        read_file(path)
        time.sleep(1)
        process_id = json.loads((laptop.home / "run" / "daemon.json").read_text())["process_id"]
        write_file(desktop.root / directory / path.name, UNREAD_CONTENT)
        if not wait_until(lambda path=path: path.stat().st_size == len(UNREAD_CONTENT), interval_seconds=0.0005):
            raise RuntimeError(f"{path} was not replaced")
        if "--control" in sys.argv:
            time.sleep(3)
        os.kill(process_id, signal.SIGKILL)
        wait_until(lambda process_id=process_id: not is_running(process_id))
        if method == "in_place":
            write_file(path, b"stale save")
        else:
            write_file(path.with_suffix(".tmp"), b"stale save")
            path.with_suffix(".tmp").rename(path)
        cluster.start_nodes()
        cluster.wait_for_sync()
        for device in cluster.devices:
            check_equal(f"versions in {directory} on {device.name}", sorted(read_tree(device.root / directory).values()),
                        [b"stale save", UNREAD_CONTENT])


run_scenario(test_stale_save)
