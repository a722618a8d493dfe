"""A colleague's chmod of a kept version replaces the author's newer save under the file's name.

The author's next save then replaces the kept version, and conflicts with its own predecessor.
Control: no chmod.
"""
import sys

from harness import Cluster, Device, check_equal, read_file, run_scenario, write_file

IS_CONTROL = sys.argv[1:] == ["control"]


def run_test(cluster: Cluster, colleague: Device, author: Device) -> None:
    write_file(author.root / "plan.txt", b"base")
    cluster.wait_for_sync()
    author.run_command("pause")
    write_file(author.root / "plan.txt", b"author 1")
    write_file(colleague.root / "plan.txt", b"colleague 1")
    colleague.wait_for_state("acknowledged")
    author.run_command("resume")
    cluster.wait_for_sync()

    author.run_command("pause")
    colleague.run_command("resolve", colleague.root / "plan.txt", "--keep", next(colleague.root.glob("plan.conflict-*")))
    write_file(author.root / "plan.txt", b"author 2")
    colleague.wait_for_state("acknowledged")
    author.run_command("resume")
    cluster.wait_for_sync()
    check_equal("the author's main file before the chmod", read_file(author.root / "plan.txt"), b"author 2")

    if not IS_CONTROL:
        (colleague.root / "plan.txt").chmod(0o600)
    cluster.wait_for_sync()
    check_equal("the author's main file after the chmod", read_file(author.root / "plan.txt"), b"author 2")

    write_file(author.root / "plan.txt", b"author 3")
    cluster.wait_for_sync()
    check_equal("the versions after the next save", sorted(map(read_file, colleague.root.glob("plan*"))),
                [b"author 1", b"author 3"])


run_scenario(run_test)
