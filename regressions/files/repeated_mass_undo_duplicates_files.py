"""The undo of a mass delete duplicates every file if it runs twice after a rename of the directory. Usage: SCRIPT [control]

Promise (docs/history.md): the undo "undoes exactly those deletes, also if the directory has been renamed since", and on a
repeated restore, "files that are already restored count as unchanged".
Steps: d001 deletes 105 files in Sheets/, and Sheets/ is renamed to Issued/. Each device runs the command that its `status` printed.
Expected: the 105 files are in Issued/, once.
Got: the second command exits with 0, and writes 105 copies to a new Sheets/ on every device.
Control: the directory is not renamed.
"""
import sys
from collections import Counter

from harness import check_equal, read_tree, run_scenario, wait_until, write_file

FILE_COUNT = 105


def list_notice_lines(device):
    return [line for line in device.run_command("status").stdout.splitlines() if "to undo that" in line]


def run_undo_twice(cluster, office, laptop):
    write_file(office.root / "Sheets/index.txt", b"index")
    for index in range(FILE_COUNT):
        write_file(office.root / f"Sheets/sheet{index}.dwg", f"sheet {index}".encode())
    cluster.wait_for_sync()
    for path in list(laptop.root.glob("Sheets/*.dwg")):
        path.unlink()
    cluster.wait_for_sync()
    directory_name = "Sheets" if sys.argv[-1] == "control" else "Issued"
    (office.root / "Sheets").rename(office.root / directory_name)
    cluster.wait_for_sync()
    if not wait_until(lambda: list_notice_lines(office), 20, 1):
        raise RuntimeError("no mass-delete notice")
    line = list_notice_lines(office)[0]
    print(line)

    for device in cluster.devices:
        result = device.run_command("restore", line.split(" in ")[1].split(";")[0], "--missing-only", "--at", line.split()[-1], check=False)
        print(f"{device.name}: exit code {result.returncode}\n{result.stdout}{result.stderr}")
        cluster.wait_for_sync()
    for device in cluster.devices:
        counts_by_directory = Counter(path.split("/")[0] for path in read_tree(device.root) if path.endswith(".dwg"))
        print(dict(counts_by_directory))
        check_equal(f"{device.name}: count of drawings", counts_by_directory.total(), FILE_COUNT)


run_scenario(run_undo_twice)
