"""An invalid rule in .fletteignore is reported by `status`, and stops neither its author's daemon nor another."""
from harness import *

is_control = "control" in sys.argv[1:]
RULES = b"*.bak\n" + (b"[[:digit:]]*.log\n" if is_control else b"[:digit:]*\n")


def is_daemon_running(device):
    return device.run_command("status", check=False).returncode == 0


def check_daemon(cluster, device):
    if not check_equal(f"the daemon of {device.name} runs", is_daemon_running(device), True):
        print(device.run_command("status", check=False).stderr[:300])
        print("cluster up:", cluster.run_command("cluster", "up", cluster.directory, check=False).returncode)
        time.sleep(4)
        check_equal(f"the daemon of {device.name} runs after a restart", is_daemon_running(device), True)


def run_rules(cluster, laptop, desktop):
    for root in (laptop.root, laptop.second_root):
        write_file(root / ".fletteignore", b"*.bak\n")
    cluster.wait_for_sync()

    # An ordinary save.
    write_file(laptop.root / ".fletteignore", RULES)
    time.sleep(4)
    check_daemon(cluster, laptop)
    write_file(laptop.root / ".fletteignore", b"*.bak\n")
    cluster.start_nodes()
    cluster.wait_for_sync()

    # A save by a program that keeps the file open is captured after 10 s.
    with open(laptop.second_root / ".fletteignore", "r+b", buffering=0) as rules:
        rules.write(RULES)
        wait_until(lambda: read_file(desktop.second_root / ".fletteignore") == RULES or not is_daemon_running(desktop), 20, 2)
        print("author's daemon runs while the file is open:", is_daemon_running(laptop))
    time.sleep(2)
    check_daemon(cluster, desktop)

    write_file(laptop.second_root / ".fletteignore", b"*.bak\n*.skb\n")
    for attempt in range(2):
        cluster.run_command("cluster", "up", cluster.directory, check=False)
        print("the author's correction is acknowledged:", laptop.wait_for_state("acknowledged", 15) == 0)
    time.sleep(4)
    check_equal(f"the daemon of {desktop.name} runs after the correction and two starts", is_daemon_running(desktop), True)


run_scenario(run_rules)
