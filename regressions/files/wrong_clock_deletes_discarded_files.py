"""A wrong clock does not delete the files in `.flette/discarded` before their 30 days (needs faketime).

Usage: wrong_clock_deletes_discarded_files.py (past|future) [control]
Promise: CO14 (no clock decides which version survives), CO16, WC32, CP9.
Steps: a read-only device discards an edit, which then exists only in `.flette/discarded`. With `past`, its clock was a year behind at
that moment, as after an empty battery, and is right at the next start. With `future`, it is a year ahead for one later start.
Expected: the edit is still there. Got: it is deleted for good, seconds after the discard.
The control uses an error of one day.
"""
import glob

from harness import *

IS_PAST = sys.argv[1] == "past"
CLOCK_ERROR = "1d" if "control" in sys.argv[1:] else "365d"
CONTENT = b"edit that no server has"


def restart_daemon(cluster, device, clock_offset=None):
    device.stop_daemon()
    variables = {}
    if clock_offset:
        prefix = os.path.dirname(os.path.dirname(shutil.which("faketime")))
        variables = {"LD_PRELOAD": glob.glob(f"{prefix}/lib/*/faketime/libfaketimeMT.so.1")[0], "FAKETIME": clock_offset,
                     "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0", "NO_FAKE_STAT": "1"}
    cluster.process_options["env"] = os.environ | variables
    cluster.start_nodes()
    del cluster.process_options["env"]
    device.run_command("wait", "--until", "synced", "--timeout", 60)


def list_discarded_contents(device):
    return list(read_tree(device.root / ".flette" / "discarded").values())


def test_expiry_with_wrong_clock(cluster, laptop, colleague):
    write_file(colleague.root / "plan.dwg", b"plan")
    cluster.run_command("admin", "share", "a", laptop.name, "--read-only", "--home", cluster.directory / "admin")
    cluster.wait_for_sync()
    if IS_PAST:
        restart_daemon(cluster, laptop, f"-{CLOCK_ERROR}")
    write_file(laptop.root / "plan.dwg", CONTENT)
    time.sleep(3)
    laptop.run_command("discard", laptop.root / "plan.dwg")
    if not wait_until(lambda: CONTENT in list_discarded_contents(laptop) and read_file(laptop.root / "plan.dwg") == b"plan"):
        raise RuntimeError(f"the edit was not discarded: {laptop.get_status()}")

    restart_daemon(cluster, laptop, None if IS_PAST else f"+{CLOCK_ERROR}")
    time.sleep(5)
    check_equal("the discarded edit exists", CONTENT in list_discarded_contents(laptop), True)


run_scenario(test_expiry_with_wrong_clock)
