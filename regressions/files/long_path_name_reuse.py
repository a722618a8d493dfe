"""The reuse of a renamed file's name in a directory whose path has 4,084 bytes does not stop the daemon (needs root)."""
from harness import *

is_control = "control" in sys.argv[1:]
DIRECTORY_NAMES = ["a" * 250] * 16 + ["a" * (40 if is_control else 68)]


def open_directory(root):
    """Creates DIRECTORY_NAMES below `root` one level at a time, because the absolute path exceeds PATH_MAX."""
    descriptor = os.open(root, os.O_RDONLY)
    for name in DIRECTORY_NAMES:
        os.mkdir(name, dir_fd=descriptor)
        child = os.open(name, os.O_RDONLY, dir_fd=descriptor)
        os.close(descriptor)
        descriptor = child
    return descriptor


def write_child(directory, name, content):
    descriptor = os.open(name, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o644, dir_fd=directory)
    os.write(descriptor, content)
    os.close(descriptor)


def start_daemon(device):
    """Starts the daemon with its root bound to the short path /mnt in a private mount namespace, so that PATH_MAX admits the files."""
    command = 'mount --bind "$1" /mnt && exec "$2" device run --home "$3"'
    return subprocess.Popen(["unshare", "--mount", "--propagation", "private", "sh", "-c", command, "sh", device.root,
                             os.environ["FLETTE_BINARY"], device.home], stdout=subprocess.DEVNULL, stderr=open(device.home / "stderr.txt", "w"))


def run_reuse(cluster, laptop):
    laptop.stop_daemon()
    configuration = laptop.home / "device.conf"
    lines = ["folder.a = /mnt" if line.startswith("folder.a") else line for line in configuration.read_text().splitlines()]
    configuration.write_text("\n".join(lines) + "\n")
    daemon = start_daemon(laptop)
    directory = open_directory(laptop.root)
    write_child(directory, "y.txt", b"first file")
    cluster.wait_for_sync()
    os.rename("y.txt", "z.txt", src_dir_fd=directory, dst_dir_fd=directory)
    time.sleep(2)
    cluster.wait_for_sync()
    write_child(directory, "y.txt", b"second file")
    if not check_equal("the daemon exits after the save", wait_until(lambda: daemon.poll() is not None, 10), False):
        print(*[line[:160] for line in (laptop.home / "stderr.txt").read_text().splitlines() if "Exception" in line or "no.flette" in line][:6], sep="\n")
        for attempt in range(2):
            daemon = start_daemon(laptop)
            check_equal(f"the daemon exits after restart {attempt + 1}", wait_until(lambda: daemon.poll() is not None, 15), False)


run_scenario(run_reuse, device_count=1)
