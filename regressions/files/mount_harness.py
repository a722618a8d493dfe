"""Runs `flette mount` for a script. Needs fuse3."""
import contextlib
import os
import subprocess


@contextlib.contextmanager
def mount_folder(device):
    """Yields the mount point of folder `a`, and removes the mount afterwards."""
    mount_point = device.cluster.temporary_directory / "mount"
    process = subprocess.Popen([os.environ["FLETTE_BINARY"], "mount", "a", mount_point, "--home", device.home],
                               stdout=subprocess.PIPE, text=True)
    try:
        if "is mounted" not in process.stdout.readline():
            raise RuntimeError("flette mount did not start")
        yield mount_point
    finally:
        subprocess.run(["fusermount3", "-u", "-z", mount_point], check=False)
        process.kill()
        process.wait()
