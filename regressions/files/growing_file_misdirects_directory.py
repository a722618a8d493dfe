"""A new file that is still being written does not bind its directory's name to a node that a colleague has renamed.

Promise: BR8 and CO4. This is blocked_file_misdirects_directory.py without a blocked path. `control` writes no growing file.

Steps: Draft/plan.dwg is synced. A program on the laptop writes Draft/render.mov for 35 s. Meanwhile a colleague renames Draft to
Issued and creates a new Draft/plan.dwg. The laptop shows both. 5 s later its user renames Draft to Next.
Expected: Issued and Next have one drawing each. Got: Issued vanishes on both devices, and the two drawings are a conflict in Next.
"""
import threading

from harness import *

is_control = "control" in sys.argv[1:]


def write_slowly(path):
    with open(path, "wb", buffering=0) as stream:
        for _ in range(70):
            stream.write(b"frame")
            time.sleep(0.5)


def read_drawings(device):
    return {path: content for path, content in read_tree(device.root).items() if path.endswith(".dwg")}


def run_renames(cluster, laptop, desktop):
    write_file(desktop.root / "Draft/plan.dwg", b"issued drawing")
    cluster.wait_for_sync()
    writer = threading.Thread(target=write_slowly, args=[os.devnull if is_control else laptop.root / "Draft/render.mov"])
    writer.start()
    time.sleep(2)
    (desktop.root / "Draft").rename(desktop.root / "Issued")
    time.sleep(3)
    write_file(desktop.root / "Draft/plan.dwg", b"next drawing")
    expected = {"Draft/plan.dwg": b"next drawing", "Issued/plan.dwg": b"issued drawing"}
    if not wait_until(lambda: read_drawings(laptop) == expected):
        raise RuntimeError(f"the laptop has {read_drawings(laptop)}")
    time.sleep(5)
    (laptop.root / "Draft").rename(laptop.root / "Next")
    expected["Next/plan.dwg"] = expected.pop("Draft/plan.dwg")
    writer.join()
    cluster.wait_for_sync()
    for device in cluster.devices:
        check_equal(f"drawings on {device.name}", read_drawings(device), expected)


run_scenario(run_renames)
