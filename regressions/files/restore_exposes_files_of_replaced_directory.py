"""A restore must not write the files of an owner-only directory into an open directory that has replaced it.

Rule: whatever writes an entry again keeps its restrictions (WC2, and docs/history.md).
Steps: Current is owner-only and Next is not. `rm -r Current; mv Next Current`. A colleague restores the earlier time.
Expected: other users cannot read the restored files, or they are skipped.
Got: exit code 0, and both files have mode 0644 in a directory with mode 0755, on every device.
Control (--control): Current is only deleted.
"""
from harness import *

IS_CONTROL = sys.argv[1:] == ["--control"]


def test_restore_of_owner_only_directory(cluster, office, colleague):
    write_file(colleague.root / "Current/fees.txt", b"private")
    write_file(colleague.root / "Current/salaries.txt", b"private")
    (colleague.root / "Current").chmod(0o700)
    write_file(colleague.root / "Next/fees.txt", b"public")
    cluster.wait_for_sync()
    time.sleep(1)
    time_millis = int(time.time() * 1000)
    time.sleep(1)
    shutil.rmtree(colleague.root / "Current")
    if not IS_CONTROL:
        os.rename(colleague.root / "Next", colleague.root / "Current")
    time.sleep(2)
    cluster.wait_for_sync()
    print(office.run_command("restore", "a", "--at", time_millis, check=False).stdout)
    cluster.wait_for_sync()
    for device in cluster.devices:
        paths = [device.root / path for path, content in read_tree(device.root).items() if content == b"private"]
        exposed_names = [path.name for path in paths if path.stat().st_mode & 0o044 and path.parent.stat().st_mode & 0o011]
        check_equal(f"exposed files on {device.name}", exposed_names, [])


os.umask(0o022)
run_scenario(test_restore_of_owner_only_directory)
