"""A device whose home was copied to another disk must install a `chmod 600` that it had not received yet."""
from harness import *


def test_copied_home(cluster, office, laptop):
    for name in ("plain.txt", "conflicting.txt"):
        write_file(office.root / name, b"base")
    cluster.wait_for_sync()
    laptop.run_command("pause")
    for device in (office, laptop):
        write_file(device.root / "conflicting.txt", device.name.encode())
    laptop.run_command("resume")
    cluster.wait_for_sync()

    laptop.stop_daemon()
    for name in ("plain.txt", "conflicting.txt"):
        (office.root / name).chmod(0o600)
    check_equal("exit code of wait --until acknowledged", office.wait_for_state("acknowledged"), 0)
    copied_home = cluster.temporary_directory / "copy"
    subprocess.run(["cp", "-a", laptop.home, copied_home], check=True)
    shutil.rmtree(laptop.home)
    copied_home.rename(laptop.home)
    cluster.start_nodes()
    cluster.wait_for_sync()
    time.sleep(5)
    cluster.wait_for_sync()
    for device in (office, laptop):
        for path in read_tree(device.root):
            check_equal(f"mode of {path} on {device.name}", oct((device.root / path).stat().st_mode & 0o777), "0o600")


run_scenario(test_copied_home)
