"""Files that a restore of the ignore file uncovers stay on an absent device, also if another rule is added afterwards."""
from harness import *

is_control = "control" in sys.argv[1:]


def run_restore(cluster, laptop, desktop):
    write_file(desktop.root / ".fletteignore", b"*.log\n")
    cluster.wait_for_sync()
    time.sleep(1.5)
    restore_time = int(time.time())
    time.sleep(1.5)
    write_file(laptop.root / ".fletteignore", b"*.log\nPrivate/\n")
    cluster.wait_for_sync()
    write_file(laptop.root / "Private" / "salaries.xlsx", b"confidential")
    cluster.wait_for_sync()

    if not is_control:
        laptop.stop_daemon()
    desktop.run_command("restore", desktop.root, "--at", restore_time)
    desktop.wait_for_state("acknowledged")
    time.sleep(4)
    with open(desktop.root / ".fletteignore", "ab") as ignore_file:
        ignore_file.write(b"*.cache\n")
    desktop.wait_for_state("acknowledged")
    cluster.start_nodes()
    cluster.wait_for_sync()
    check_equal("the rules", read_file(laptop.root / ".fletteignore"), b"*.log\n*.cache\n")
    check_equal("the ignored file is on the desktop",
                wait_until((desktop.root / "Private" / "salaries.xlsx").exists, 8), False)


run_scenario(run_restore)
