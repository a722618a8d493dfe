"""An owner-only file that replaces another stays owner-only, also on a device with umask 077.

Promise: docs/working-copy.md (WC1, WC2): owner-only syncs, and a renamed entry keeps its restrictions.
Steps: the desktop has the owner-only salaries.txt and the shared report.txt in each directory. The laptop has umask 077.
It replaces report.txt by a hard link to salaries.txt, or renames salaries.txt over it through a temporary name that lasts 3 s.
With --control, the laptop has umask 022.
Expected: report.txt has mode 0600 on the desktop, as on the laptop.
"""
from harness import *

COMMANDS_BY_CASE = {
    "hard_link": "ln -f salaries.txt report.txt",
    "temporary_name": "mv salaries.txt report.tmp; sleep 3; mv report.tmp report.txt",
}


def test_replacement(cluster, laptop, desktop):
    laptop.stop_daemon()
    os.umask(0o022 if "--control" in sys.argv else 0o077)
    cluster.start_nodes()
    os.umask(0o022)
    for case_name in COMMANDS_BY_CASE:
        write_file(desktop.root / case_name / "report.txt", b"shared\n")
        (desktop.root / case_name / "salaries.txt").touch(mode=0o600)
        write_file(desktop.root / case_name / "salaries.txt", case_name.encode())
    cluster.wait_for_sync()
    for case_name, command in COMMANDS_BY_CASE.items():
        subprocess.run(["bash", "-ec", command], cwd=laptop.root / case_name, check=True)
    cluster.wait_for_sync()
    for case_name in COMMANDS_BY_CASE:
        for device in cluster.devices:
            path = device.root / case_name / "report.txt"
            check_equal(f"{case_name}/report.txt on {device.name}", (read_file(path), oct(path.stat().st_mode & 0o777)),
                        (case_name.encode(), "0o600"))


os.umask(0o022)
run_scenario(test_replacement)
