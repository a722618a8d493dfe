"""One damaged bit in a backup's copy of a checkpoint must not block the restore of files that the backup has intact.

Usage: damaged_checkpoint_blocks_backup_restore.py [page] [--control]

Promises: a file with a damaged chunk is skipped and named, `--allow-partial` continues although changes are missing, and `verify`
names the versions that a damage costs (docs/backup.md).
Steps: a device saves old.dwg, and a backup runs. After the retention, a second run adds only the base checkpoint. The device saves
new.dwg, and a third run follows. So the backup has every commit and all content outside the second volume. The grid is lost, and one
bit flips in the checkpoint's header in that volume; with `page`, in its page. `backup restore --allow-partial` runs.
Expected: both files are restored, as they are if the whole second volume is unreadable.
Got: exit code 1 and no file. With `page`: exit code 0 and "1 restored, 0 skipped"; a warning does not name old.dwg.
Control: no bit flips.
"""
import glob, sys
from harness import Cluster, exit_with_result, log_message, read_file, run_command, start_nodes, wait_until

IS_CONTROL: bool = "--control" in sys.argv[1:]
# The volume ends with the checkpoint's page, of about 170 bytes, and its header, of about 100.
DAMAGE_OFFSET: int = -180 if "page" in sys.argv[1:] else -1
CONTENTS_BY_PATH: dict[str, bytes] = {"old.dwg": b"old", "new.dwg": b"new"}

with Cluster("damaged-checkpoint-blocks-backup-restore", 16200, server_count=10, retention="5s") as cluster:
    device, backup_device = cluster.devices
    admin_home, backup_directory, output_path = (f"{cluster.directory}/{name}" for name in ("admin", "backup", "restored"))

    def save_and_run_backup(path: str) -> None:
        device.write_file(path, CONTENTS_BY_PATH[path])
        assert device.wait_for_state("acknowledged", 120)
        run_command("backup", "run", backup_directory, "--home", backup_device.home).check_returncode()

    assert start_nodes(cluster.servers + [device])
    save_and_run_backup("old.dwg")
    assert wait_until(lambda: "0 segments and 1 checkpoints" in cluster.verify_grid()[1], 180, 2) is not None
    run_command("backup", "run", backup_directory, "--home", backup_device.home).check_returncode()
    save_and_run_backup("new.dwg")
    for node in cluster.nodes:
        node.stop_daemon()

    (volume_path,) = glob.glob(f"{backup_directory}/*/00000001.volume")
    if not IS_CONTROL:
        volume_bytes = bytearray(read_file(volume_path))
        volume_bytes[DAMAGE_OFFSET] ^= 1
        with open(volume_path, "wb") as stream:
            stream.write(volume_bytes)
    result = run_command("backup", "restore", backup_directory, "a", "--allow-partial", "--output", output_path, "--home", admin_home)
    log_message("exit code", result.returncode, repr(result.stdout + result.stderr))
    exit_with_result([f"{path} is not restored; exit code {result.returncode}" for path, content in CONTENTS_BY_PATH.items()
                      if read_file(f"{output_path}/{path}") != content])
