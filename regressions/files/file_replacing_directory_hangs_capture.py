"""A file that replaces a directory, while a file of that directory takes its name, must be published.

Promise: BR6, CP2, WC9: changes are published, a delete waits at most 30 s, and `wait --until acknowledged` returns.
Steps: the laptop runs `mv report old; mv Drafts/report report; rm -r Drafts; mv old Drafts`, and later saves `report` again.
There is no fault and no second writer. With --control, a wait for the acknowledgement follows each command.
Expected: both waits succeed, and the desktop has the laptop's tree. On the bug, nothing of this is published.
"""
from harness import *


def test_replacement(cluster, laptop, desktop):
    for path in ("report", "Drafts/report"):
        write_file(laptop.root / path, path.encode())
    cluster.wait_for_sync()
    time.sleep(3)
    commands = ["mv report old", "mv Drafts/report report", "rm -r Drafts", "mv old Drafts"]
    for command in commands if "--control" in sys.argv else ["; ".join(commands)]:
        subprocess.run(["bash", "-ec", command], cwd=laptop.root, check=True)
        check_equal(f"exit code of the wait after '{command}'", laptop.wait_for_state("acknowledged", 60), 0)
    write_file(laptop.root / "report", b"later save")
    check_equal("exit code of the wait after the later save", laptop.wait_for_state("acknowledged", 20), 0)
    print("blocked paths:", laptop.get_status()["blocked"])
    desktop.wait_for_state("synced")
    check_equal("desktop's tree", read_tree(desktop.root), read_tree(laptop.root))


run_scenario(test_replacement)
