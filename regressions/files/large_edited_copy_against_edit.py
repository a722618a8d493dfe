"""An edit whose author saw both versions replaces the one that an offline edit of a conflict copy keeps, whatever the size."""
import os
import sys
import time

from harness import Cluster, Device, check_equal, read_tree, run_scenario, write_file

EDIT_BYTE_COUNT = 100 if "control" in sys.argv else 40 << 20
CAPTURE_DELAY_SECONDS = 4


def run_test(cluster: Cluster, office: Device, laptop: Device) -> None:
    laptop.run_command("pause")
    write_file(office.root / "plan.dwg", b"office")
    write_file(laptop.root / "plan.dwg", b"laptop")
    laptop.run_command("resume")
    cluster.wait_for_sync()

    laptop.run_command("pause")
    write_file(next(laptop.root.glob("*.conflict-*")), os.urandom(EDIT_BYTE_COUNT))
    next(office.root.glob("*.conflict-*")).unlink()
    write_file(office.root / "plan.dwg", b"office, edited")
    time.sleep(CAPTURE_DELAY_SECONDS)
    office.run_command("wait", "--until", "acknowledged", "--timeout", 60)
    laptop.run_command("resume")
    cluster.wait_for_sync()

    for device in cluster.devices:
        contents = sorted(content for content in read_tree(device.root).values() if len(content) != EDIT_BYTE_COUNT)
        edited_copies = [content for content in read_tree(device.root).values() if len(content) == EDIT_BYTE_COUNT]
        check_equal(f"edited copies on {device.name}", len(edited_copies), 1)
        check_equal(f"versions of plan.dwg on {device.name}", contents, [b"office, edited"])


run_scenario(run_test)
