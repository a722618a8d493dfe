"""The delete of a renamed directory must not show its earlier name on another device, however briefly."""

import ctypes, os, select, shutil, time
from harness import Cluster, exit_with_result, start_nodes

IN_MOVED_TO, IN_CREATE = 0x80, 0x100
DIRECTORY_COUNT = 5


def wait_for_sync(devices):
    if not all(
        device.wait_for_state(state, 90)
        for state in ("acknowledged", "synced")
        for device in devices
    ):
        raise RuntimeError("setup failed: the devices are not synced")


def find_violations(cluster):
    writer, reader = cluster.devices
    for index in range(DIRECTORY_COUNT):
        for name in "abc":
            writer.write_file(f"Draft{index}/{name}", f"{name}{index}".encode())
    start_nodes(cluster.nodes)
    wait_for_sync(cluster.devices)
    for index in range(DIRECTORY_COUNT):
        os.rename(f"{writer.root}/Draft{index}", f"{writer.root}/Final{index}")
    time.sleep(3)
    wait_for_sync(cluster.devices)

    libc = ctypes.CDLL(None)
    descriptor = libc.inotify_init()
    if (
        libc.inotify_add_watch(
            descriptor, reader.root.encode(), IN_MOVED_TO | IN_CREATE
        )
        < 0
    ):
        raise RuntimeError(f"setup failed: cannot watch {reader.root}")
    for index in range(DIRECTORY_COUNT):
        shutil.rmtree(f"{writer.root}/Final{index}")
        time.sleep(3)
        wait_for_sync(cluster.devices)
        if select.select([descriptor], [], [], 0)[0] and b"Draft" in os.read(
            descriptor, 65536
        ):
            return [
                f"{reader.name} created Draft{index} during the delete of Final{index}"
            ]
    return []


if __name__ == "__main__":
    with Cluster(
        "deleted-directory-shows-earlier-name", 16600, server_count=10
    ) as cluster:
        violations = find_violations(cluster)
    exit_with_result(violations)
