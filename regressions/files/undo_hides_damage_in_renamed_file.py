"""`flette undo` leaves only damaged content, and names no file. Usage: SCRIPT [control]

Promise (docs/history.md): "A file that another device has edited, renamed or deleted since is listed as `kept`. Check those".
Steps: after time T, d001 overwrites plan.txt with garbage. d000 renames it to plan.md, while the paused d001 overwrites it again.
d001 resumes, and d000 runs `undo --device d001 --since T`.
Expected: a file has the original content again, or the undo lists the file as kept.
Got: exit code 0, "1 removed" and "0 changed since". Only plan.md with the garbage remains.
Control: d001 does not overwrite it again.
"""
import sys
import time

from harness import check_equal, read_tree, run_scenario, write_file


def run_undo(cluster, colleague, author):
    write_file(colleague.root / "plan.txt", b"original")
    cluster.wait_for_sync()
    time.sleep(2)
    since_millis = int(time.time() * 1000)
    time.sleep(1)

    write_file(author.root / "plan.txt", b"garbage")
    cluster.wait_for_sync()
    author.run_command("pause")
    (colleague.root / "plan.txt").rename(colleague.root / "plan.md")
    colleague.wait_for_state("acknowledged")
    if sys.argv[-1] != "control":
        write_file(author.root / "plan.txt", b"further garbage")
    time.sleep(2)
    author.run_command("resume")
    cluster.wait_for_sync()

    result = colleague.run_command("undo", "a", "--device", author.name, "--since", since_millis, check=False)
    cluster.wait_for_sync()
    tree = read_tree(colleague.root)
    print(f"exit code {result.returncode}\n{result.stdout}{result.stderr}{tree}")
    check_equal("the original is restored, or the file is listed", b"original" in tree.values() or " a/plan." in result.stdout, True)


run_scenario(run_undo)
