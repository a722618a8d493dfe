"""A backup restore of a folder with over 150,000 paths must give all versions of an owner-only conflict that mode.

Usage: paged_restore_exposes_conflict_version.py [--control]

Promises: the versions of a conflict share their permissions (docs/working-copy.md), and `backup restore` writes the tree of that
time (docs/backup.md).
Steps: d000 renames Accounts/offer.pdf, which has mode 0600, to Tender/offer.pdf, while d001 renames Work/offer.pdf to that path.
Both versions then have mode 0600 in the working copies. The folder also has 151,000 files in Models. After a backup run,
`backup restore --path Tender`.
Expected: both restored files have mode 0600.
Got: one has mode 0644.
Control: Models has 1,000 files.
"""
import os, stat, sys
from harness import Cluster, exit_with_result, list_files, run_command, start_nodes

DIRECTORY_COUNT: int = 1 if "--control" in sys.argv[1:] else 151
FILES_PER_DIRECTORY: int = 1000


def list_modes(directory: str) -> list[str]:
    return [f"{stat.S_IMODE(os.stat(f'{directory}/{path}').st_mode):04o}" for path in list_files(directory)]


os.umask(0o022)
with Cluster("paged-restore-exposes-conflict-version", 16500, server_count=10) as cluster:
    device, colleague = cluster.devices
    backup_directory, output_path = f"{cluster.directory}/backup", f"{cluster.directory}/restored"
    assert start_nodes(cluster.nodes)
    device.write_file("Accounts/offer.pdf", b"first")
    device.write_file("Work/offer.pdf", b"second")
    os.chmod(f"{device.root}/Accounts/offer.pdf", 0o600)
    os.mkdir(f"{device.root}/Tender")
    assert device.wait_for_state("acknowledged", 120) and colleague.wait_for_state("synced", 120)
    run_command("pause", "--home", colleague.home).check_returncode()
    os.rename(f"{colleague.root}/Work/offer.pdf", f"{colleague.root}/Tender/offer.pdf")
    os.rename(f"{device.root}/Accounts/offer.pdf", f"{device.root}/Tender/offer.pdf")
    assert device.wait_for_state("acknowledged", 120)
    run_command("resume", "--home", colleague.home).check_returncode()
    assert colleague.wait_for_state("synced", 120) and device.wait_for_state("synced", 120)
    assert all(list_modes(f"{node.root}/Tender") == ["0600"] * 2 for node in cluster.devices)
    colleague.stop_daemon()

    for directory_index in range(DIRECTORY_COUNT):
        os.makedirs(f"{cluster.directory}/Models/{directory_index}")
        for file_index in range(FILES_PER_DIRECTORY):
            open(f"{cluster.directory}/Models/{directory_index}/{file_index}", "wb").close()
    os.rename(f"{cluster.directory}/Models", f"{device.root}/Models")
    assert device.wait_for_state("acknowledged", 600)
    device.stop_daemon()
    run_command("backup", "run", backup_directory, "--home", colleague.home).check_returncode()
    run_command("backup", "restore", backup_directory, "a", "--path", "Tender", "--output", output_path,
                "--home", f"{cluster.directory}/admin", timeout=600).check_returncode()
    modes: list[str] = list_modes(output_path)
    exit_with_result([] if modes == ["0600"] * 2 else [f"the restored versions have the modes {modes}; expected 0600"])
