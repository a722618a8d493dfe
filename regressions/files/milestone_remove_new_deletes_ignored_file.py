"""`restore --milestone --remove-new` deletes a file that is older than the milestone. Usage: SCRIPT [control]

Promise (docs/history.md, docs/milestones.md): `--remove-new` "deletes what was created since", and works with a milestone "as with `--at`".
Steps: Drawings/fees.xlsx is synced, and then gets an ignore rule. A milestone of Drawings is created. The rule is edited away, and
`restore Drawings --milestone --remove-new` runs. Nobody has changed fees.xlsx.
Expected: fees.xlsx stays.
Got: exit code 0, and it is deleted on every device. The milestone does not have it either.
Control: `--at` with the milestone's time.
"""
import sys
import time

from harness import check_equal, read_tree, run_scenario, write_file

DRAWINGS = {"fees.xlsx": b"fees", "plan.dwg": b"plan"}


def run_restore(cluster, author, _):
    directory = author.root / "Drawings"
    for name, content in DRAWINGS.items():
        write_file(directory / name, content)
    cluster.wait_for_sync()
    write_file(author.root / ".fletteignore", b"*.xlsx\n")
    cluster.wait_for_sync()
    author.run_command("milestone", "create", directory, "Permit set", "--keep", "1y")
    time.sleep(2)
    time_millis = int(time.time() * 1000)
    time.sleep(1)

    write_file(author.root / ".fletteignore", b"*.log\n")
    write_file(directory / "plan.dwg", b"overwritten")
    cluster.wait_for_sync()
    source = ["--at", time_millis] if sys.argv[-1] == "control" else ["--milestone", "Permit set"]
    result = author.run_command("restore", directory, *source, "--remove-new", check=False)
    print(f"exit code {result.returncode}\n{result.stdout}{result.stderr}")
    cluster.wait_for_sync()
    for device in cluster.devices:
        check_equal(f"{device.name}: Drawings after the restore", read_tree(device.root / "Drawings"), DRAWINGS)


run_scenario(run_restore)
