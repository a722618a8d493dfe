"""A restore skips a deleted file because of an unrelated file outside the restored path. Usage: SCRIPT [control]

Promise (docs/history.md, Restore): a deleted file returns, unless another file has the name that the restore writes.
Steps: after time T, Sheets/plan.dwg is moved to Outbox/ and deleted there. Later another Outbox/plan.dwg is saved.
Sheets/ is restored to T.
Expected: Sheets/plan.dwg returns.
Got: exit code 1 with "another file has this name now" for Outbox/plan.dwg, and Sheets/plan.dwg is missing.
Control: the later file has another name.
"""
import sys
import time

from harness import check_equal, read_file, run_scenario, write_file


def run_restore(cluster, device):
    first_path, second_path = device.root / "Sheets/plan.dwg", device.root / "Outbox/plan.dwg"
    write_file(first_path, b"plan")
    second_path.parent.mkdir()
    cluster.wait_for_sync()
    time.sleep(1)
    time_millis = int(time.time() * 1000)
    time.sleep(1)
    first_path.rename(second_path)
    cluster.wait_for_sync()
    second_path.unlink()
    cluster.wait_for_sync()
    write_file(second_path.with_name("other.dwg") if sys.argv[-1] == "control" else second_path, b"unrelated")
    cluster.wait_for_sync()

    result = device.run_command("restore", "a/Sheets", "--at", time_millis, check=False)
    print(f"exit code {result.returncode}\n{result.stdout}{result.stderr}")
    check_equal("content of Sheets/plan.dwg", read_file(first_path), b"plan")


run_scenario(run_restore, device_count=1)
