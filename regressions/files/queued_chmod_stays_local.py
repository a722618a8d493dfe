"""A queued chmod 600 restricts a colleague's edit, and a chmod 600 of a conflict copy restricts all its versions."""
import os
import time

from harness import Cluster, Device, check_equal, read_file, run_scenario, write_file


def read_modes(device: Device, pattern: str) -> dict[bytes, str]:
    return {read_file(path): oct(path.stat().st_mode & 0o777) for path in device.root.glob(pattern)}


def run_test(cluster: Cluster, laptop: Device, desktop: Device) -> None:
    for name in ("salaries.txt", "offer.txt", "bonus.txt"):
        write_file(desktop.root / name, b"first")
    cluster.wait_for_sync()
    laptop.run_command("pause")
    (laptop.root / "salaries.txt").chmod(0o600)
    write_file(desktop.root / "salaries.txt", b"second")
    for name in ("offer.txt", "bonus.txt"):
        write_file(laptop.root / name, b"from laptop")
        write_file(desktop.root / name, b"from desktop")
    (laptop.root / "bonus.txt").chmod(0o600)
    desktop.wait_for_state("acknowledged")
    laptop.run_command("resume")
    cluster.wait_for_sync()
    check_equal("the edit", read_modes(desktop, "salaries*"), {b"second": "0o600"})

    next(laptop.root.glob("offer.conflict-*")).chmod(0o600)
    cluster.wait_for_sync()
    for device in (laptop, desktop):
        check_equal(f"{device.name}: the conflict", read_modes(device, "offer*"),
                    {b"from laptop": "0o600", b"from desktop": "0o600"})
        check_equal(f"{device.name}: the main file", read_file(device.root / "offer.txt"),
                    b"from laptop" if device is laptop else b"from desktop")

    # The mode that a copy inherits from its main file is no user's change.
    laptop.stop_daemon()
    cluster.start_nodes()
    time.sleep(3)
    cluster.wait_for_sync()
    check_equal("the other conflict", read_modes(desktop, "bonus*"),
                {b"from laptop": "0o600", b"from desktop": "0o600"})


os.umask(0o022)
run_scenario(run_test)
