"""A save through a temporary file on a device with umask 077 must not make a shared file owner-only elsewhere.

Promise: docs/working-copy.md (WC1), CO18: a device publishes only its user's changes. A flag that a umask forces never spreads.
Steps: the laptop's daemon and user have umask 077, so its copies of the desktop's 0644 files have mode 0600.
The laptop writes each new content to a temporary file, and renames that over the document 0.5 s or 3 s later. It runs no chmod.
With --control, the laptop writes in place.
Expected: the desktop has the new contents with mode 0644, since the documents' modes on the laptop have not changed.
"""
from harness import *

DELAY_SECONDS_BY_NAME = {"quick.txt": 0.5, "slow.txt": 3}


def get_mode(path):
    return oct(path.stat().st_mode & 0o777)


def test_save(cluster, laptop, desktop):
    laptop.stop_daemon()
    os.umask(0o077)
    cluster.start_nodes()
    os.umask(0o022)
    for name in DELAY_SECONDS_BY_NAME:
        write_file(desktop.root / name, b"v1 " + name.encode())
    cluster.wait_for_sync()
    for name, delay_seconds in DELAY_SECONDS_BY_NAME.items():
        check_equal(f"mode of {name} on the laptop before the save", get_mode(laptop.root / name), "0o600")
        command = f"echo v2 > {name}" if "--control" in sys.argv else (
            f"echo v2 > {name}.new; sleep {delay_seconds}; mv {name}.new {name}")
        subprocess.run(["bash", "-ec", command], cwd=laptop.root, umask=0o077, check=True)
    cluster.wait_for_sync()
    for name in DELAY_SECONDS_BY_NAME:
        check_equal(f"content of {name} on the desktop", read_file(desktop.root / name), b"v2\n")
        check_equal(f"mode of {name} on the desktop", get_mode(desktop.root / name), "0o644")


os.umask(0o022)
run_scenario(test_save)
