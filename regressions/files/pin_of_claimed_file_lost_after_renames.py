"""The pin of a file that a colleague has claimed must follow that colleague's renames. Depends on timing.

Promise: OD3 ("Pins and cached files follow renames") and OD6.
Steps: a laptop with files on demand pins 40 files, which the desktop claims. The desktop renames each plan.dwg to final.dwg,
then to final.v2.dwg, and then to final.v2.ok.dwg. Both devices are synced after each round.
Expected: `pin --list` has the last names.
Got: some pins stay at an earlier name, which no longer exists. Those files are only cached, so they can be evicted.
Control (--control): no file is claimed.
"""
from concurrent.futures import ThreadPoolExecutor

from harness import *

IS_CONTROL = sys.argv[1:] == ["--control"]
DIRECTORIES = [f"{index:02}" for index in range(40)]
NAMES = ["plan.dwg", "final.dwg", "final.v2.dwg", "final.v2.ok.dwg"]


def test_renames_of_claimed_files(cluster, laptop, desktop):
    def prepare_file(directory):
        laptop.run_command("pin", f"a/{directory}/{NAMES[0]}", "--no-wait")
        if not IS_CONTROL:
            desktop.run_command("claim", f"a/{directory}/{NAMES[0]}", "--for", "1h")

    laptop.run_command("folder", "on-demand", "a")
    for directory in DIRECTORIES:
        write_file(desktop.root / directory / NAMES[0], directory.encode())
    cluster.wait_for_sync()
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(prepare_file, DIRECTORIES))
    cluster.wait_for_sync()
    for source_name, target_name in zip(NAMES, NAMES[1:]):
        time.sleep(1.5)
        for directory in DIRECTORIES:
            os.rename(desktop.root / directory / source_name, desktop.root / directory / target_name)
            time.sleep(0.04)
        cluster.wait_for_sync()
    time.sleep(2)
    pinned_paths = json.loads(laptop.run_command("pin", "a", "--list", "--json").stdout)["paths"]
    check_equal("unpinned files", sorted({f"{directory}/{NAMES[-1]}" for directory in DIRECTORIES} - set(pinned_paths)), [])
    print("pins at former names:", [path for path in pinned_paths if not path.endswith(NAMES[-1])])


run_scenario(test_renames_of_claimed_files)
