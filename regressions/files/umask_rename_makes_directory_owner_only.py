"""A rename on a device with umask 077 must not make a shared directory owner-only elsewhere.

Promise: docs/working-copy.md (WC1, WC2), CO18: a renamed entry keeps its access rights, and a flag that a umask forces never spreads.
Steps: the laptop's daemon and user have umask 077, so its copies of the desktop's 0755 directories have mode 0700.
The laptop runs the commands of each case, and no chmod. With --control, a wait for the sync follows each command.
Expected: each renamed directory still has mode 0755 on the desktop.
"""
from harness import *

COMMANDS_AND_TARGET_BY_CASE = {
    "nested": (["mv Plans Staging", "mkdir -m 755 Plans", "mv Staging Plans/Plans"], "Plans/Plans"),
    "flattened": (["mv Plans/Sheets Staging", "rm -r Plans", "mv Staging Plans"], "Plans"),
    "archived": (["mv Plans Archive", "cp -a Archive Plans"], "Archive"),
}


def get_mode(path):
    return oct(path.stat().st_mode & 0o777)


def test_renames(cluster, laptop, desktop):
    laptop.stop_daemon()
    os.umask(0o077)
    cluster.start_nodes()
    os.umask(0o022)
    for case_name in COMMANDS_AND_TARGET_BY_CASE:
        for path in ("Plans/index.txt", "Plans/Sheets/a.txt"):
            write_file(desktop.root / case_name / path, f"{case_name}/{path}".encode())
    cluster.wait_for_sync()
    for case_name, (commands, _) in COMMANDS_AND_TARGET_BY_CASE.items():
        for command in commands:
            subprocess.run(command.split(), cwd=laptop.root / case_name, umask=0o077, check=True)
            if "--control" in sys.argv:
                laptop.call_api("GET", "wait/acknowledged", timeout_millis=60_000)
    cluster.wait_for_sync()
    check_equal("desktop's tree", read_tree(desktop.root), read_tree(laptop.root))
    for case_name, (_, target) in COMMANDS_AND_TARGET_BY_CASE.items():
        check_equal(f"mode of {case_name}/{target} on the desktop", get_mode(desktop.root / case_name / target), "0o755")


os.umask(0o022)
run_scenario(test_renames)
