"""An install into a read-only setgid directory must leave its mode at 2555. Needs root.

chmod(2) clears S_ISGID if the caller is not in the file's group, and only a member can set it again. The install
must then be reported as blocked, and succeed once the directory is writable.
With the argument `control`, the daemon's user is in that group.
"""
from harness import *

USER_ID, GROUP_ID = 1500, 1600


def test_setgid_directory(cluster, writer, reader):
    write_file(writer.root / "Issued" / "first.pdf", b"first")
    cluster.wait_for_sync()
    directory = reader.root / "Issued"
    os.chown(directory, USER_ID, GROUP_ID)
    directory.chmod(0o2555)
    write_file(writer.root / "Issued" / "second.pdf", b"second")
    cluster.wait_for_sync()
    check_equal("mode of the directory", oct(directory.stat().st_mode & 0o7777), "0o2555")
    if sys.argv[1:] != ["control"]:
        check_equal("the status names the cause", "setgid" in str(reader.get_status()["blocked"]), True)
        directory.chmod(0o2755)
        wait_until((directory / "second.pdf").exists, 60)
        check_equal("mode of the writable directory", oct(directory.stat().st_mode & 0o7777), "0o2755")
    check_equal("content of the new file", read_file(directory / "second.pdf"), b"second")


run_scenario(test_setgid_directory, user_id=USER_ID, group_ids=[GROUP_ID] if sys.argv[1:] == ["control"] else [])
