"""`flette restore` replaces a file with a bad sector, or reports that it could not (needs root and a loop device).

Promise: HI4, HI5, CP1. docs/recovery.md: a lost file is recovered with `flette restore PATH --version ID`.
Steps: one block of the laptop's synced plan.dwg becomes unreadable. Its user restores the current version.
Expected: exit code 0 only if plan.dwg then has that version's bytes. Got: "1 unchanged" and exit code 0; the file still gives EIO.
The control leaves the block readable.
"""
from faulty_disk import FaultyDisk
from harness import *

is_control = "control" in sys.argv[1:]


def test_restore_of_unreadable_file(cluster, laptop, colleague):
    laptop.stop_daemon()
    with FaultyDisk(cluster, laptop.home) as disk:
        cluster.start_nodes()
        path, content = laptop.root / "plan.dwg", os.urandom(20_000)
        write_file(colleague.root / "plan.dwg", content)
        cluster.wait_for_sync(120)
        laptop.stop_daemon()
        disk.relocate_block(path, 1)
        cluster.start_nodes()
        cluster.wait_for_sync(120)
        if not is_control:
            disk.fail_relocated_blocks()

        result = laptop.run_command("restore", path, "--version", laptop.list_versions(path)[0]["version"], check=False)
        print(result.stdout, result.stderr)
        try:
            is_restored = path.read_bytes() == content
        except OSError:
            is_restored = False
        check_equal("the restore succeeds only with a readable file", result.returncode == 0, is_restored)


run_scenario(test_restore_of_unreadable_file)
