"""A restore does not undo the replacement of a directory by another with the same file names.

Promise: CO6, HI4.
Steps: `Current` and `Next` each have a `plan.txt` at time T. The laptop runs `rm -r Current; mv Next Current`. The
office restores the folder to T.
Expected: exit code 0, and both files as at T.
Got: exit code 1 with "another file has this name now", and neither path has its file of time T.
--control: the laptop copies `Next/plan.txt` over `Current/plan.txt`, and deletes `Next`.
"""
from harness import *

IS_CONTROL = "--control" in sys.argv[1:]


def test_restore_of_replaced_directory(cluster, office, laptop):
    expected_tree = {"Current/plan.txt": b"the issued plan", "Next/plan.txt": b"draft"}
    for path, content in expected_tree.items():
        write_file(office.root / path, content)
    cluster.wait_for_sync()
    time.sleep(2)
    restore_time = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    time.sleep(2)

    command = "cp Next/plan.txt Current && rm -r Next" if IS_CONTROL else "rm -r Current && mv Next Current"
    subprocess.run(command, shell=True, cwd=laptop.root, check=True)
    time.sleep(3)
    cluster.wait_for_sync()
    result = office.run_command("restore", office.root, "--at", restore_time, check=False)
    check_equal("exit code and errors of the restore", (result.returncode, result.stderr), (0, ""))
    check_equal("restored files", read_tree(office.root), expected_tree)


run_scenario(test_restore_of_replaced_directory)
