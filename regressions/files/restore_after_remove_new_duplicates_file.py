"""A file that `restore --remove-new` gave its former name counts as the same file in a later restore."""
from harness import *

IS_CONTROL = sys.argv[1:] == ["control"]


def test_second_restore(cluster, office):
    directory, save_millis = office.root / "Site", []
    for content in (b"version 1", b"version 2"):
        write_file(directory / "Draft/plan.dwg", content)
        cluster.wait_for_sync()
        save_millis.append(int(time.time() * 1000))
        time.sleep(1)
    if not IS_CONTROL:
        (directory / "Draft").rename(directory / "Final")
    cluster.wait_for_sync()
    office.run_command("restore", "a/Site", "--at", save_millis[0], "--remove-new")
    cluster.wait_for_sync()
    office.run_command("restore", "a/Site", "--at", save_millis[1])
    check_equal("files after the second restore", read_tree(directory), {"Draft/plan.dwg": b"version 2"})


run_scenario(test_second_restore, device_count=1)
