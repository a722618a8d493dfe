"""An ext4 loop device whose last blocks can be made unreadable. Needs root, a loop device and e2fsprogs."""
import os
import subprocess

from harness import wait_until

BLOCK_BYTES = 4096
BLOCK_COUNT = 1 << 20


def run_program(*arguments):
    return subprocess.run([str(argument) for argument in arguments], check=True, capture_output=True, text=True).stdout


def is_unreadable_after_eviction(path):
    with open(path, "rb") as stream:
        os.posix_fadvise(stream.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        try:
            stream.read()
        except OSError:
            return True
    return False


class FaultyDisk:
    """Context manager that moves the directory `mount_point` to a new disk. Its daemon must be stopped."""

    def __init__(self, cluster, mount_point):
        self.cluster, self.mount_point = cluster, mount_point
        self.image = cluster.temporary_directory / f"{mount_point.name}.img"
        self.relocated_paths = []

    def __enter__(self):
        run_program("mkfs.ext4", "-q", "-b", BLOCK_BYTES, "-J", "size=4", "-N", 4096, "-d", self.mount_point, self.image, BLOCK_COUNT)
        run_program("mount", "-o", "loop", self.image, self.mount_point)
        return self

    def __exit__(self, *_):
        self.cluster.run_command("cluster", "down", self.cluster.directory, check=False)
        self.unmount_image()

    def unmount_image(self):
        if not wait_until(lambda: subprocess.run(["umount", self.mount_point], capture_output=True).returncode == 0, 30):
            raise RuntimeError(f"{self.mount_point} is still busy after 30 s")

    def relocate_block(self, path, block_index=0):
        """Moves one block of `path` to the end of the disk, and changes neither its bytes nor its stat. The daemon must be stopped."""
        with open(path, "rb") as stream:
            block = os.pread(stream.fileno(), BLOCK_BYTES, block_index * BLOCK_BYTES)
        self.relocated_paths.append(path)
        block_number = BLOCK_COUNT - len(self.relocated_paths)
        self.unmount_image()
        with open(self.image, "r+b") as stream:
            os.pwrite(stream.fileno(), block, block_number * BLOCK_BYTES)
        for request in (f"setb {block_number}", f'bmap "{path.relative_to(self.mount_point)}" {block_index} {block_number}'):
            run_program("debugfs", "-w", "-R", request, self.image)
        if subprocess.run(["e2fsck", "-fy", self.image], capture_output=True).returncode > 1:
            raise RuntimeError(f"e2fsck cannot correct the block counts of {self.image}")
        run_program("mount", "-o", "loop", self.image, self.mount_point)

    def zero_relocated_blocks(self):
        self.unmount_image()
        with open(self.image, "r+b") as stream:
            block_count = len(self.relocated_paths)
            os.pwrite(stream.fileno(), bytes(block_count * BLOCK_BYTES), (BLOCK_COUNT - block_count) * BLOCK_BYTES)
        run_program("mount", "-o", "loop", self.image, self.mount_point)

    def fail_relocated_blocks(self):
        """Shrinks the device, so that each read of a relocated block fails with EIO."""
        device_path = run_program("findmnt", "--noheadings", "--output", "SOURCE", "--mountpoint", self.mount_point).strip()
        run_program("sync", "--file-system", self.mount_point)
        os.truncate(self.image, (BLOCK_COUNT - len(self.relocated_paths)) * BLOCK_BYTES)
        run_program("losetup", "--set-capacity", device_path)
        for path in self.relocated_paths:
            # The kernel skips a cached page that is in use, so one eviction may not suffice.
            if not wait_until(lambda: is_unreadable_after_eviction(path), 30):
                raise RuntimeError(f"{path} is still readable after 30 s")
