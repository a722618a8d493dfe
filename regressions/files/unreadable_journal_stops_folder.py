"""A bad sector in `.flette/journal-v1` does not stop a folder whose index is intact (needs root and a loop device).

Promise: BR5, BR6. The journal is a copy of the index (docs/recovery.md, Lost index), and one with wrong bytes is rewritten.
Steps: the daemon is stopped, the journal's first block becomes unreadable, and the daemon starts. Both users save a file.
Expected: both saves arrive. Got: the folder never opens.
The control overwrites that block with zeros instead.
"""
from faulty_disk import FaultyDisk
from harness import *

is_control = "control" in sys.argv[1:]


def test_unreadable_journal(cluster, laptop, colleague):
    laptop.stop_daemon()
    with FaultyDisk(cluster, laptop.home) as disk:
        cluster.start_nodes()
        write_file(colleague.root / "plan.dwg", b"plan")
        cluster.wait_for_sync(120)
        laptop.stop_daemon()
        disk.relocate_block(laptop.root / ".flette" / "journal-v1")
        disk.zero_relocated_blocks() if is_control else disk.fail_relocated_blocks()
        cluster.start_nodes()

        write_file(colleague.root / "plan.dwg", b"edit")
        write_file(laptop.root / "notes.txt", b"notes")
        expected = {"notes.txt": b"notes", "plan.dwg": b"edit"}
        wait_until(lambda: read_tree(laptop.root) == read_tree(colleague.root) == expected)
        print("status of the laptop:", laptop.get_status())
        check_equal("files of the laptop", read_tree(laptop.root), expected)
        check_equal("files of the colleague", read_tree(colleague.root), expected)


run_scenario(test_unreadable_journal)
