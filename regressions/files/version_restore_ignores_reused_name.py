"""`restore --version` reports success and restores nothing if another file has the name. Usage: SCRIPT [control]

Promise (docs/history.md, Restore): "Another file, which got the name after a delete or a rename" is "skipped and reported".
Exit code 0 means that the path has the version.
Steps: plan.dwg is renamed to issued.dwg. After the sync, a new plan.dwg is saved. The user restores the first version that
`history plan.dwg` lists for that path.
Expected: plan.dwg has that version, or the exit code is 1.
Got: exit code 0 and "1 unchanged", and plan.dwg has the other content.
Control: plan.dwg is overwritten without the rename.
"""
import sys

from harness import check_equal, read_file, run_scenario, write_file


def run_restore(cluster, device):
    path = device.root / "plan.dwg"
    write_file(path, b"issued")
    cluster.wait_for_sync()
    version = device.list_versions(path)[0]["version"]
    if sys.argv[-1] != "control":
        path.rename(device.root / "issued.dwg")
        cluster.wait_for_sync()
    write_file(path, b"draft")
    cluster.wait_for_sync()

    result = device.run_command("restore", path, "--version", version, check=False)
    print(f"exit code {result.returncode}\n{result.stdout}{result.stderr}")
    check_equal("exit code", result.returncode, 0 if read_file(path) == b"issued" else 1)


run_scenario(run_restore, device_count=1)
