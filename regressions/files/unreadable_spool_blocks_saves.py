"""A bad sector in a spooled copy does not hold back the intact file in the working copy (needs root and a loop device).

Promise: BR6. A spooled copy with wrong bytes is dropped, and the working copy's file is published instead.
Steps: the paused laptop saves plan.dwg. One block of its copy in the spool becomes unreadable. The laptop resumes, and saves again.
Expected: the colleague gets the newest save. Got: no save of plan.dwg is ever published.
The control overwrites that block with zeros instead.
"""
from faulty_disk import FaultyDisk
from harness import *

is_control = "control" in sys.argv[1:]


def test_unreadable_spool(cluster, laptop, colleague):
    laptop.stop_daemon()
    with FaultyDisk(cluster, laptop.home) as disk:
        cluster.start_nodes()
        write_file(colleague.root / "plan.dwg", b"plan")
        cluster.wait_for_sync(120)
        laptop.run_command("pause")
        content = os.urandom(20_000)
        write_file(laptop.root / "plan.dwg", content)

        def list_spooled_copies():
            return [path for path in (laptop.root / ".flette" / "files").rglob("*") if read_file(path) == content]
        if not wait_until(list_spooled_copies):
            raise RuntimeError("the save was not spooled")
        time.sleep(2)
        laptop.stop_daemon()
        disk.relocate_block(list_spooled_copies()[0], 1)
        disk.zero_relocated_blocks() if is_control else disk.fail_relocated_blocks()
        cluster.start_nodes()
        laptop.run_command("resume")
        wait_until(lambda: read_file(colleague.root / "plan.dwg") == content, 20)

        write_file(laptop.root / "plan.dwg", b"newest save")
        wait_until(lambda: read_file(colleague.root / "plan.dwg") == b"newest save")
        print("status of the laptop:", laptop.get_status())
        check_equal("plan.dwg of the colleague", read_file(colleague.root / "plan.dwg"), b"newest save")


run_scenario(test_unreadable_spool)
