"""Two devices that make the same change to a link with a decomposed target have no conflict.

Promise: WC18: equal concurrent bytes are one file.
Steps: the laptop has a directory with a decomposed (NFD) name and two links to it, and they are synced. While the laptop is paused,
both devices rename one link to `*.old`, and copy the other with `cp -a`. With --control, the name is in NFC.
Expected: no conflict.
Got: both new links are in conflict, and each device shows two links with the same target.
"""
import unicodedata

from harness import *

NAME = unicodedata.normalize("NFC" if "--control" in sys.argv else "NFD", "Gårdsrom")


def test_links(cluster, laptop, desktop):
    write_file(laptop.root / NAME / "plan.dwg", b"plan")
    for name in ("Current", "Latest"):
        (laptop.root / name).symlink_to(NAME)
    cluster.wait_for_sync()
    laptop.run_command("pause")
    for device in cluster.devices:
        subprocess.run(["bash", "-ec", "mv Current Current.old; cp -a Latest Issued"], cwd=device.root, check=True)
    desktop.wait_for_state("acknowledged")
    time.sleep(2)
    laptop.run_command("resume")
    cluster.wait_for_sync()
    for device in cluster.devices:
        check_equal(f"conflicts on {device.name}", device.list_conflict_paths(), [])


run_scenario(test_links)
