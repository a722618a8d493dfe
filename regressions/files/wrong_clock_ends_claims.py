"""A device whose clock is ahead does not end its colleagues' claims (needs faketime).

Usage: wrong_clock_ends_claims.py [--control]
Promise: CL1, CL5; docs/claims.md: a claim "expires, by each computer's own clock", and a colleague's needs `--force`.
Steps: d000 claims `main.pln` for 3 days. The clock of d001 is a month ahead. Its user claims `other.pln`, and releases that again.
Expected: d000 and d002, whose clocks are right, list the claim, and `main.pln` is read-only on d002.
Got: the claim is gone on every device, for good and with no message.
The control uses an error of 5 days, with which d001 takes the claim for expired too.
"""
import glob

from harness import *

CLOCK_OFFSET = "+5d" if "--control" in sys.argv[1:] else "+30d"


def restart_with_offset(cluster, device):
    device.stop_daemon()
    prefix = os.path.dirname(os.path.dirname(shutil.which("faketime")))
    cluster.process_options["env"] = os.environ | {
        "LD_PRELOAD": glob.glob(f"{prefix}/lib/*/faketime/libfaketimeMT.so.1")[0], "FAKETIME": CLOCK_OFFSET,
        "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0", "NO_FAKE_STAT": "1"}
    cluster.start_nodes()
    del cluster.process_options["env"]


def test_claim_with_wrong_clock(cluster, claimer, laptop, colleague):
    for name in ("main.pln", "other.pln"):
        write_file(claimer.root / name, name.encode())
    claimer.run_command("claim", claimer.root / "main.pln", "--for", "3d")
    restart_with_offset(cluster, laptop)
    cluster.wait_for_sync()
    laptop.run_command("claim", laptop.root / "other.pln", "--for", "1h")
    laptop.run_command("release", laptop.root / "other.pln")
    cluster.wait_for_sync()
    for device in (claimer, colleague):
        check_equal(f"claims on {device.name}", [claim["path"] for claim in device.get_status()["claims"]], ["main.pln"])
    check_equal("owner's write bit of main.pln on d002", (colleague.root / "main.pln").stat().st_mode & 0o200, 0)


run_scenario(test_claim_with_wrong_clock, device_count=3)
