"""A file that a rule with [[:upper:]] matches in gitignore syntax is not published."""
from harness import *

is_control = "control" in sys.argv[1:]


def run_rule(cluster, laptop, desktop):
    write_file(laptop.root / ".fletteignore", b"Salary-[A-Z]*.xlsx\n" if is_control else b"Salary-[[:upper:]]*.xlsx\n")
    cluster.wait_for_sync()
    write_file(laptop.root / "Salary-Q1.xlsx", b"confidential")
    time.sleep(2)
    laptop.wait_for_state("acknowledged")
    desktop.wait_for_state("synced")
    print("problems:", laptop.get_status()["problems"])
    check_equal("the file on the desktop", read_file(desktop.root / "Salary-Q1.xlsx"), None)


run_scenario(run_rule)
