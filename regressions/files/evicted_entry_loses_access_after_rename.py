"""An evicted file or directory must keep its local access restrictions if it is renamed before its next download.

Promise: WC2 ("A replaced, renamed or re-created entry keeps its local access restrictions").
Steps: a laptop with files on demand fetches three files. Its user sets mode 0640 on each, and 0750 on their directories.
`flette free` evicts them, as the cache does by itself. A colleague renames the first file and the directory of the
second. The laptop fetches all three again.
Expected: 0640 and 0750, as for the third file, which was not renamed.
Got: the first file has 0644. The second has 0644 in a directory with 0755, so every local user can read it.
Control: nothing is evicted.
"""
from harness import *

IS_CONTROL = sys.argv[1:] == ["control"]
TARGETS_BY_SOURCE = {"Fees/draft.xlsx": "Fees/final.xlsx", "Staff/salaries.xlsx": "Personnel/salaries.xlsx",
                     "Board/minutes.odt": "Board/minutes.odt"}


def test_rename_of_evicted_entries(cluster, laptop, desktop):
    laptop.run_command("folder", "on-demand", "a")
    for path in TARGETS_BY_SOURCE:
        write_file(desktop.root / path, path.encode())
    cluster.wait_for_sync()
    for path in TARGETS_BY_SOURCE:
        laptop.run_command("open", f"a/{path}", "--no-launch")
        (laptop.root / path).chmod(0o640)
        (laptop.root / path).parent.chmod(0o750)
    cluster.wait_for_sync()
    if not IS_CONTROL:
        laptop.run_command("free", "a")
        check_equal("the laptop's entries after the eviction", read_tree(laptop.root, include_directories=True), {})
    os.rename(desktop.root / "Fees/draft.xlsx", desktop.root / "Fees/final.xlsx")
    os.rename(desktop.root / "Staff", desktop.root / "Personnel")
    cluster.wait_for_sync()
    for path in TARGETS_BY_SOURCE.values():
        laptop.run_command("open", f"a/{path}", "--no-launch")
        file_path = laptop.root / path
        check_equal(f"modes of {path} and its directory",
                    [oct(entry.stat().st_mode & 0o777) for entry in (file_path, file_path.parent)], ["0o640", "0o750"])


os.umask(0o022)
run_scenario(test_rename_of_evicted_entries)
