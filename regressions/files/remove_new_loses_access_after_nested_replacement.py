"""`restore --remove-new` must keep the local access rights of a deleted file after two nested directory replacements.

Promise: docs/working-copy.md, "What is synced": an entry that a colleague deletes passes its local restrictions to the next one at its path.
Steps: `A/S/z.txt` has mode 0640 on the user's device. A colleague runs `rm -r C; mv A C`, creates `C/n.txt`, runs
`rm -r C/S; mv B C/S`, and edits `C/S/x.txt`. The user restores the former tree with `--remove-new`.
Expected: `A/S/z.txt` returns with mode 0640.
Got: mode 0644.
Control (--control): the colleague omits the second replacement and the edit.
"""
from harness import *


def test_restore(cluster, user, colleague):
    os.umask(0o022)
    for path in ("A/x.txt", "A/y.txt", "A/S/z.txt", "B/x.txt", "B/w.txt", "C/v.txt"):
        write_file(colleague.root / "P" / path, path.encode())
    cluster.wait_for_sync()
    restricted_path = user.root / "P/A/S/z.txt"
    restricted_path.chmod(0o640)
    time.sleep(3)
    time_millis = int(time.time() * 1000)
    time.sleep(1)
    commands = ["rm -r C; mv A C", "echo n > C/n.txt", "rm -r C/S; mv B C/S", "echo e >> C/S/x.txt"]
    for command in commands[:2] if "--control" in sys.argv else commands:
        subprocess.run(command, shell=True, cwd=colleague.root / "P", check=True)
        time.sleep(2.5)
        for device in (colleague, user):
            device.run_command("wait", "--until", "synced", "--timeout", 60)
    user.run_command("restore", "a/P", "--at", time_millis, "--remove-new")
    check_equal("mode of A/S/z.txt", oct(restricted_path.stat().st_mode & 0o777), "0o640")


run_scenario(test_restore)
