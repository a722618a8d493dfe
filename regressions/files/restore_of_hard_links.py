"""One restore replaces and removes every name of a file with hard links."""
import datetime

from harness import *


def restore_links(cluster, device):
    for name in ("a", "b"):
        write_file(device.root / name, name.encode())
    cluster.wait_for_sync()
    expected_tree = read_tree(device.root)
    time.sleep(2)
    restored_time = datetime.datetime.now(datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")
    time.sleep(2)
    write_file(device.root / "a", b"mistake")
    (device.root / "b").unlink()
    for name in ("b", "c", "d"):
        (device.root / name).hardlink_to(device.root / "a")
    time.sleep(3)
    cluster.wait_for_sync()

    result = device.run_command("restore", device.root, "--at", restored_time, "--remove-new", check=False)

    print(result.stdout, result.stderr)
    check_equal("files after the restore", read_tree(device.root), expected_tree)


run_scenario(restore_links, device_count=1)
