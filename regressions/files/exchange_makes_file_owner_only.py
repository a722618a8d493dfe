"""A colleague's exchange of two files makes one of them owner-only. Usage: SCRIPT [control]

Promise (WC2, docs/working-copy.md): a replaced or renamed entry keeps its local access rights. Nobody has run `chmod 600`.
Steps: on one device, first.dwg has mode 0640 and second.dwg mode 0644. A colleague exchanges the names of the two files.
This is done for 8 pairs, of which 4 have the opposite modes.
Expected: the group can still read every file on that device.
Got: files have mode 0600 there.
Control: all files have mode 0644.
"""
import os
import sys

from harness import check_equal, run_scenario, write_file

PAIR_COUNT = 8
FILE_NAMES = ("first.dwg", "second.dwg")


def run_exchange(cluster, server, colleague):
    directory_names = [f"pair-{index}" for index in range(PAIR_COUNT)]
    paths = [f"{directory_name}/{name}" for directory_name in directory_names for name in FILE_NAMES]
    for path in paths:
        write_file(colleague.root / path, path.encode())
    cluster.wait_for_sync()
    for index, directory_name in enumerate(directory_names):
        (server.root / directory_name / FILE_NAMES[index % 2]).chmod(0o644 if sys.argv[-1] == "control" else 0o640)
    cluster.wait_for_sync()

    for directory_name in directory_names:
        first_path, second_path, temporary_path = (colleague.root / directory_name / name for name in (*FILE_NAMES, "swap"))
        first_path.rename(temporary_path)
        second_path.rename(first_path)
        temporary_path.rename(second_path)
    cluster.wait_for_sync()
    modes_by_path = {path: (server.root / path).stat().st_mode & 0o777 for path in paths}
    print({path: oct(mode) for path, mode in modes_by_path.items()})
    check_equal("files that the group cannot read", [path for path, mode in modes_by_path.items() if not mode & 0o040], [])


os.umask(0o022)
run_scenario(run_exchange)
