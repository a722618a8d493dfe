"""`resolve PATH --keep PATH` must keep the bytes of that file, or refuse, also if the device never had the conflict's versions.

Promise: CP7 (docs/commands.md: "Keeps the bytes of FILE ... or refuses"; docs/working-copy.md: "Refused if it is gone ... or is ignored").
Usage: resolve_keeps_other_bytes_than_its_file.py (open | ignored | decomposed) [--control]

Steps: two desktops make a conflict at `plan.dwg`, whose versions a laptop does not download. The laptop's user writes a merged
`plan.dwg`, and runs `resolve plan.dwg --keep plan.dwg`.

- `open`: the laptop has files on demand, and the application still has the file open.
- `ignored`: a rule for the file arrives together with the conflict.
- `decomposed`: as `open`, but the name has an `å`, which the laptop's user writes in decomposed Unicode.

Expected: a refusal that leaves both versions, or only the merged bytes.
Got: "resolved, keeping a/plan.dwg" and exit code 0. It has kept one desktop's version, which nobody chose, and removed the other.

With `--control` the laptop has downloaded the versions.
"""
from harness import *

IS_CONTROL = "--control" in sys.argv
IS_IGNORED = sys.argv[1] == "ignored"
FILE_NAME, LOCAL_NAME = ("pl\u00e5n.dwg", "pla\u030an.dwg") if sys.argv[1] == "decomposed" else ("plan.dwg", "plan.dwg")


def wait_for_desktops(desktops):
    for state in ("acknowledged", "synced"):
        for desktop in desktops:
            desktop.run_command("wait", "--until", state, "--timeout", 60)


def test_keep_local_file(cluster, laptop, *desktops):
    if not IS_CONTROL:
        laptop.run_command(*(("pause",) if IS_IGNORED else ("folder", "on-demand", "a")))
    desktops[0].run_command("pause")
    for desktop in desktops:
        write_file(desktop.root / FILE_NAME, desktop.name.encode())
    time.sleep(2)
    desktops[0].run_command("resume")
    wait_for_desktops(cluster.devices if IS_CONTROL else desktops)
    if IS_IGNORED:
        write_file(desktops[0].root / ".fletteignore", b"plan.dwg\n")
        wait_for_desktops(desktops)
    laptop.run_command("resume")
    cluster.wait_for_sync()
    local_name = FILE_NAME if IS_CONTROL else LOCAL_NAME
    with open(laptop.root / local_name, "wb", buffering=0) as file:
        file.write(b"merged")
        if IS_IGNORED:
            file.close()
        time.sleep(1)
        result = laptop.run_command("resolve", f"a/{local_name}", "--keep", local_name, check=False)
    print(result.returncode, result.stdout, result.stderr)
    cluster.wait_for_sync()
    live_devices = {version["device"] for version in desktops[0].call_api("GET", "folder/conflict", path=FILE_NAME)["versions"]}
    remaining_devices = sorted(live_devices - {laptop.name})
    if result.returncode == 0:
        check_equal("content on a desktop", read_tree(desktops[0].root), {FILE_NAME: b"merged"})
    else:
        check_equal("desktops with a live version", remaining_devices, [desktop.name for desktop in desktops])


run_scenario(test_keep_local_file, device_count=3)
