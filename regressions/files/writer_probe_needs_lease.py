"""Only a lease tells a finished save from a paused one by an unlisted process, and a lease fails a non-blocking open.

The daemon must use it nevertheless, and so must not publish the half-written file.
"""
import ctypes
import fcntl

from harness import *

USER_ID = 65534
PR_SET_DUMPABLE = 4


def is_open_refused(path):
    try:
        os.close(os.open(path, os.O_WRONLY | os.O_NONBLOCK))
        return False
    except BlockingIOError:
        return True


def try_lease(file):
    try:
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_RDLCK)
        return True
    except BlockingIOError:
        return False


def read_evidence(cluster, path):
    """Returns what the daemon's user can learn about `path` without a lease."""
    script = 'stat -c "%s %y %z %i %h" "$0"; ls -l /proc/"$1"/fd | grep -cF "$0"'
    return subprocess.run(["sh", "-c", script, path, str(os.getpid())], capture_output=True, **cluster.process_options).stdout


def compare_histories(cluster, author, colleague):
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    # Like a file server's process, this one now has descriptors that its user cannot list.
    ctypes.CDLL(None).prctl(PR_SET_DUMPABLE, 0)
    write_file(colleague.root / "plan", b"first")
    cluster.wait_for_sync()
    author.stop_daemon()
    path = author.root / "plan"

    with open(path, "wb", buffering=0) as writer, open(path, "rb") as probe:
        writer.write(b"second")
        paused_evidence = read_evidence(cluster, path)
        check_equal("lease beside the paused save", try_lease(probe), False)
        writer.close()
        check_equal("evidence of the finished save", read_evidence(cluster, path), paused_evidence)
        check_equal("lease after the finished save", try_lease(probe), True)
        check_equal("a non-blocking open fails during the lease", is_open_refused(path), True)

    with open(path, "wb", buffering=0) as writer:
        cluster.start_nodes()
        writer.write(b"thi")
        time.sleep(2)
        check_equal("the half-written file is published", read_file(colleague.root / "plan") == b"thi", False)
        writer.write(b"rd")
    cluster.wait_for_sync()
    check_equal("the finished file", read_file(colleague.root / "plan"), b"third")


run_scenario(compare_histories, user_id=USER_ID)
