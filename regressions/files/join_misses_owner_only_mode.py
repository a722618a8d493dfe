"""Files that a colleague made owner-only become so on a device that joins with an older copy of them."""
from harness import *

is_control = "control" in sys.argv[1:]


def run_join(cluster: Cluster, laptop: Device, desktop: Device) -> None:
    names = [f"salary{index}.txt" for index in range(20)]
    for name in names:
        write_file(desktop.root / name, name.encode())
    cluster.wait_for_sync()
    laptop.run_command("folder", "leave", "a")
    for name in names:
        (desktop.root / name).chmod(0o600)
    desktop.run_command("wait", "--until", "acknowledged")
    root = cluster.temporary_directory / "copy"
    if not is_control:
        shutil.copytree(laptop.root, root, ignore=shutil.ignore_patterns(".flette"))
    laptop.run_command("folder", "join", "a", root)
    cluster.wait_for_sync()
    time.sleep(3)
    check_equal("modes", {oct((root / name).stat().st_mode & 0o777) for name in names}, {"0o600"})


os.umask(0o022)
run_scenario(run_join)
