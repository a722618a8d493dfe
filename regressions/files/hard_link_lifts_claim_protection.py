"""A claimed file stays read-only for a colleague who has a second hard link to it in the folder.

Promise: docs/claims.md (CL1): a claim makes the file read-only on colleagues' computers.
Steps: the laptop runs `cp -al` on one directory before the desktop claims its plan.dwg, and on another one afterwards.
With --control, it runs `cp -a`. With --other-folder, the links are in folder b.
Expected: both claimed files are read-only on the laptop. After the release, every name is writable on both devices.
"""
from harness import *


def is_writable(path):
    return bool(path.stat().st_mode & 0o200)


def copy_directory(device, name):
    target = (device.second_root if "--other-folder" in sys.argv else device.root) / f"{name}-snapshot"
    subprocess.run(["cp", "-a" if "--control" in sys.argv else "-al", name, target], cwd=device.root, check=True)


def test_hard_links(cluster, laptop, desktop):
    names = ["before", "after"]
    for name in names:
        write_file(desktop.root / name / "plan.dwg", name.encode())
    cluster.wait_for_sync()
    copy_directory(laptop, "before")
    cluster.wait_for_sync()
    for name in names:
        desktop.run_command("claim", f"a/{name}/plan.dwg", "--for", "1d")
    if not wait_until(lambda: not is_writable(laptop.root / "after/plan.dwg")):
        raise RuntimeError("the claim did not make after/plan.dwg read-only")
    copy_directory(laptop, "after")
    cluster.wait_for_sync()
    time.sleep(15)
    check_equal("claimed paths on the laptop", sorted(claim["path"] for claim in laptop.get_status()["claims"]),
                ["after/plan.dwg", "before/plan.dwg"])
    check_equal("writable claimed files on the laptop", [name for name in names if is_writable(laptop.root / name / "plan.dwg")], [])
    for name in names:
        desktop.run_command("release", f"a/{name}/plan.dwg")
    cluster.wait_for_sync()
    for device in cluster.devices:
        check_equal(f"all names are writable on {device.name}",
                    bool(wait_until(lambda root=device.root: all(map(is_writable, root.glob("*/plan.dwg"))))), True)


run_scenario(test_hard_links)
