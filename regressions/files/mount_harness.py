"""Runs `flette mount` or bindfs for a script. Needs fuse3."""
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


@contextlib.contextmanager
def move_to_small_disk(device, has_fuse_layer):
    """Restarts `device` with its working copy on a tmpfs of 400 MiB, optionally below bindfs. Yields the tmpfs. Needs root."""
    disk_directory = device.cluster.temporary_directory / "disk"
    layer_directory = disk_directory.with_name("layer") if has_fuse_layer else disk_directory
    with contextlib.ExitStack() as stack:
        disk_directory.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", disk_directory], check=True)
        stack.callback(subprocess.run, ["umount", "-l", disk_directory], check=False)
        if has_fuse_layer:
            layer_directory.mkdir()
            subprocess.run(["bindfs", "-o", "attr_timeout=0,entry_timeout=0", disk_directory, layer_directory], check=True)
            stack.callback(subprocess.run, ["fusermount3", "-u", "-z", layer_directory], check=False)
        device.stop_daemon()
        subprocess.run(["cp", "-a", device.root, layer_directory], check=True)
        config_file = device.home / "device.conf"
        config_file.write_text(config_file.read_text().replace("folders/a", str(layer_directory / "a")))
        device.cluster.start_nodes()
        yield disk_directory
