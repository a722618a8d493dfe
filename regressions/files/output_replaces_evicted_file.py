"""`restore --output` must not replace a file of the folder that is evicted from this device.

Promise: HI10, docs/history.md ("`--output` writes a new file or directory and changes nothing in the folder. It never overwrites").
Steps: a laptop with files on demand opens plan.dwg, and frees it. To look at an older version, its user runs
`restore --version` with `--output plan.dwg` in the working copy, where that name looks free.
Expected: the command is refused, or the current version stays in the colleague's working copy.
Got: exit code 0. The older content replaces the current version on every device, with no conflict.
Control (--control): the file is not freed, and the command is refused.
"""
from harness import *

IS_CONTROL = sys.argv[1:] == ["--control"]


def test_output_at_evicted_path(cluster, laptop, desktop):
    laptop.run_command("folder", "on-demand", "a")
    for content in (b"older version", b"current version"):
        write_file(desktop.root / "plan.dwg", content)
        cluster.wait_for_sync()
    laptop.run_command("open", "a/plan.dwg", "--no-launch")
    if not IS_CONTROL:
        laptop.run_command("free", "a/plan.dwg")
    older_version = laptop.list_versions("a/plan.dwg")[-1]["version"]
    result = laptop.run_command(
        "restore", "a/plan.dwg", "--version", older_version, "--output", laptop.root / "plan.dwg", check=False)
    print("exit code", result.returncode, result.stdout, result.stderr)
    cluster.wait_for_sync()
    tree = read_tree(desktop.root)
    check_equal(f"the current version is in {tree}", b"current version" in tree.values(), True)


run_scenario(test_output_at_evicted_path)
