"""A colleague's `restore --at` of the folder's root does not publish another device's ignored files."""
from harness import *

is_control = "control" in sys.argv[1:]


def run_restore(cluster, laptop, desktop):
    write_file(desktop.root / ".fletteignore", b"*.bak\n")
    write_file(desktop.root / "Site" / "plan.dwg", b"good plan")
    cluster.wait_for_sync()
    time.sleep(1.5)
    restore_time = int(time.time())
    time.sleep(1.5)
    write_file(laptop.root / ".fletteignore", b"*.bak\nPrivate/\n")
    cluster.wait_for_sync()
    write_file(laptop.root / "Private" / "salaries.xlsx", b"confidential")
    write_file(desktop.root / "Site" / "plan.dwg", b"damaged plan")
    cluster.wait_for_sync()
    result = desktop.run_command("restore", desktop.root / "Site" if is_control else desktop.root, "--at", restore_time)
    print(result.stdout, result.stderr)
    cluster.wait_for_sync()
    check_equal("the restored file", read_file(laptop.root / "Site" / "plan.dwg"), b"good plan")
    check_equal("the ignored file is on the desktop", wait_until(lambda: (desktop.root / "Private" / "salaries.xlsx").exists(), 8), False)


run_scenario(run_restore)
