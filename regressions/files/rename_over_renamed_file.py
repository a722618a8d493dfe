"""Checks that a renamed file survives a concurrent rename of another file over its old name."""
from harness import *


def test_rename_over_renamed_file(cluster, office, laptop):
    expected_tree = {}
    for directory in ("overwritten_first", "renamed_first"):
        write_file(office.root / directory / "k.dwg", b"bytes of k")
        write_file(office.root / directory / "x.dwg", b"bytes of x")
        expected_tree |= {f"{directory}/x.dwg": b"bytes of k", f"{directory}/z.dwg": b"bytes of x"}
    cluster.wait_for_sync()
    time.sleep(2)

    laptop.run_command("pause")
    for directory, overwriter, renamer in (("overwritten_first", office, laptop), ("renamed_first", laptop, office)):
        (overwriter.root / directory / "k.dwg").rename(overwriter.root / directory / "x.dwg")
        (renamer.root / directory / "x.dwg").rename(renamer.root / directory / "z.dwg")
    time.sleep(5)
    office.run_command("wait", "--until", "acknowledged", "--timeout", 60)
    laptop.run_command("resume")
    cluster.wait_for_sync()
    time.sleep(5)
    cluster.wait_for_sync()

    for device in cluster.devices:
        check_equal(f"files on {device.name}", read_tree(device.root), expected_tree)


run_scenario(test_rename_over_renamed_file)
