"""A save of .fletteignore that leaves its name vacant for 3 s publishes no ignored file."""
from harness import *

is_control = "control" in sys.argv[1:]


def run_save(cluster, laptop, desktop):
    write_file(desktop.root / ".fletteignore", b"Private/\n")
    cluster.wait_for_sync()
    write_file(laptop.root / "Private" / "salaries.xlsx", b"confidential")
    cluster.wait_for_sync()
    (desktop.root / ".fletteignore").rename(cluster.temporary_directory / "previous_rules")
    time.sleep(0.1 if is_control else 3)
    write_file(desktop.root / ".fletteignore", b"Private/\n*.bak\n")
    cluster.wait_for_sync()
    history = desktop.run_command("history", "a/Private/salaries.xlsx", "--json", check=False).stdout
    check_equal("number of versions of the ignored file in the history", len(json.loads(history or "{}").get("versions", [])), 0)
    check_equal("the ignored file on the desktop", read_file(desktop.root / "Private" / "salaries.xlsx"), None)


run_scenario(run_save)
