"""A save at a hard link of a claimed file must not publish the claim's mode.

Promise: docs/claims.md: Flette clears the owner's write permission, sets it again afterwards, and publishes neither change.
Steps: the laptop runs `cp -al Model Variant`. The desktop claims Model/plan.dwg. The laptop edits Variant/plan.dwg, which nobody
has claimed, with `sed -i`, which writes a new file with the old mode. The desktop releases its claim.
Expected: Variant/plan.dwg is writable on both devices.
Got: it is read-only on both, permanently.
With --control, the laptop runs `cp -a`.
With --remote, the desktop edits Variant/plan.dwg. Expected: Model/plan.dwg stays read-only on the laptop. Got: it is writable during the claim.
"""
from harness import *


def is_writable(path):
    return bool(path.stat().st_mode & 0o200)


def test_save(cluster, laptop, desktop):
    write_file(desktop.root / "Model/plan.dwg", b"plan")
    cluster.wait_for_sync()
    subprocess.run(["cp", "-a" if "--control" in sys.argv else "-al", "Model", "Variant"], cwd=laptop.root, check=True)
    cluster.wait_for_sync()
    desktop.run_command("claim", "a/Model/plan.dwg", "--for", "1d")
    cluster.wait_for_sync()
    time.sleep(12)
    subprocess.run(["sed", "-i", "s/plan/variant/", "Variant/plan.dwg"], cwd=(desktop if "--remote" in sys.argv else laptop).root, check=True)
    cluster.wait_for_sync()
    if "--remote" in sys.argv:
        time.sleep(12)
        check_equal("the claimed file is writable on the laptop", is_writable(laptop.root / "Model/plan.dwg"), False)
    desktop.run_command("release", "a/Model/plan.dwg")
    cluster.wait_for_sync()
    for device in cluster.devices:
        check_equal(f"Variant/plan.dwg is writable on {device.name}",
                    wait_until(lambda root=device.root: is_writable(root / "Variant/plan.dwg"), 10), True)


run_scenario(test_save)
