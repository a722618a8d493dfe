"""restore --output never lets other users read the content of an owner-only file."""
from harness import *

is_control = "control" in sys.argv[1:]


def run_restore(cluster, device):
    path = device.root / "payroll.db"
    path.touch(mode=0o600)
    path.write_bytes(os.urandom(12 << 20))
    cluster.wait_for_sync()
    with open(device.home / "device.conf", "a") as config_file:
        config_file.write("download_limit = 16 Mbit/s\n")
    device.run_command("reload")
    cluster.wait_for_sync()
    version = device.list_versions("a/payroll.db")[0]["version"]
    output_directory = cluster.temporary_directory / "output"
    output_directory.mkdir()
    process = subprocess.Popen([os.environ["FLETTE_BINARY"], "restore", "a/payroll.db", "--version", version,
                                "--output", output_directory / "payroll.db", "--home", device.home])
    if is_control:
        process.wait()
    modes = set()
    while True:
        for entry in output_directory.iterdir():
            try:
                status = entry.stat()
            except FileNotFoundError:
                continue
            if status.st_size > 0:
                modes.add(oct(status.st_mode & 0o777))
        if process.poll() is not None:
            break
        time.sleep(0.02)
    if process.returncode != 0:
        raise RuntimeError(f"restore exited with {process.returncode}")
    check_equal("modes of files with content, other than 0600", modes - {"0o600"}, set())


os.umask(0o022)
run_scenario(run_restore, device_count=1)
