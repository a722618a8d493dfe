"""A symbolic link to a synced file must lead to that file on every device.

Promise: docs/working-copy.md: files and symbolic links are synced.
Steps: the laptop has a directory with a decomposed (NFD) name, as from a Mac's archive, and a link to it.
Expected: the desktop reads the file through the link, or `flette status` names the link.
Got: the desktop gets the directory in NFC and the link's target in NFD, so the link dangles, without a warning.
Control: the name is in NFC. With `strict`, a warning does not suffice.
"""
import unicodedata

from harness import *

NAME = unicodedata.normalize("NFC" if sys.argv[1:] == ["control"] else "NFD", "Gårdsrom")


def test_link(cluster, laptop, desktop):
    write_file(laptop.root / NAME / "plan.dwg", b"plan")
    (laptop.root / "Current").symlink_to(NAME)
    cluster.wait_for_sync()
    check_equal("file through the link on the laptop", read_file(laptop.root / "Current/plan.dwg"), b"plan")
    statuses = [device.get_status() for device in cluster.devices]
    if sys.argv[1:] == ["strict"] or not any(entry["path"] == "Current" for status in statuses for entry in status["warnings"] + status["blocked"]):
        check_equal("file through the link on the desktop", read_file(desktop.root / "Current/plan.dwg"), b"plan")


run_scenario(test_link)
