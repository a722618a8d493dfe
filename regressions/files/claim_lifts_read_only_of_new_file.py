"""A colleague's claim must not make a new read-only file writable.

Promise: docs/working-copy.md: the read-only mode is synced; docs/claims.md: a file that was read-only stays so.
Steps: the desktop claims plan.dwg. The laptop's user writes issued.dwg with the same bytes, and at once runs chmod 444 on it.
It also copies plan.dwg with cp, with cp -p, and with cp and a later chmod 444.
Expected: the files that had a chmod are read-only on every device, and the other copies writable.
Got: it is writable on every device.
Control: no claim. With `rsync`, that tool makes the plain copy.
"""
from harness import *

IS_CONTROL = sys.argv[1:] == ["control"]
COPY_TOOL = "rsync" if sys.argv[1:] == ["rsync"] else "cp"
CAPTURE_DELAY_SECONDS = 5


def test_mode(cluster, laptop, desktop):
    write_file(desktop.root / "plan.dwg", b"plan")
    cluster.wait_for_sync()
    if not IS_CONTROL:
        desktop.run_command("claim", "a/plan.dwg", "--for", "1h")
        if not wait_until(lambda: not (laptop.root / "plan.dwg").stat().st_mode & 0o200):
            raise RuntimeError("the claim did not reach the laptop")
    write_file(laptop.root / "issued.dwg", b"plan")
    (laptop.root / "issued.dwg").chmod(0o444)
    time.sleep(CAPTURE_DELAY_SECONDS)
    cluster.wait_for_sync()
    subprocess.run(f"{COPY_TOOL} plan.dwg copy.dwg; cp -p plan.dwg backup.dwg; cp plan.dwg signed.dwg; sleep 0.02; chmod 444 signed.dwg",
                   shell=True, cwd=laptop.root, check=True)
    time.sleep(CAPTURE_DELAY_SECONDS)
    cluster.wait_for_sync()
    for device in (laptop, desktop):
        for name, is_writable in {"issued": False, "copy": True, "backup": True, "signed": False}.items():
            check_equal(f"{name}.dwg is writable on {device.name}", bool((device.root / f"{name}.dwg").stat().st_mode & 0o222), is_writable)


run_scenario(test_mode)
