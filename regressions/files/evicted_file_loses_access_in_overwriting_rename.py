"""An evicted file keeps its local access restrictions if its rename overwrites another file, or is part of a save.

Promise: WC2.

Argument: optionally `--control`, with which nothing is evicted.

Steps: a laptop with files on demand has `fees.txt` with mode 0640 in three directories, and evicts them. A colleague
renames the first over `final.txt`, exchanges the second with it, and keeps the third as the backup of a save. The laptop
fetches everything again.
Expected: each file with that content has mode 0640.
Got: each has 0644, so every local user can read it.
"""
from harness import *

IS_CONTROL = "--control" in sys.argv[1:]
COMMANDS_BY_TARGET = {
    "overwrite/final.txt": "mv fees.txt final.txt",
    "exchange/final.txt": "mv fees.txt t && mv final.txt fees.txt && mv t final.txt",
    "backup/fees.txt.bak": "mv fees.txt fees.txt.bak && echo new > fees.txt",
}


def rename_evicted_files(cluster, laptop, desktop):
    directories = [Path(target).parent for target in COMMANDS_BY_TARGET]
    for directory in directories:
        for name in ("fees.txt", "final.txt"):
            write_file(desktop.root / directory / name, f"{directory}/{name}".encode())
    cluster.wait_for_sync()
    laptop.run_command("folder", "on-demand", "a")
    for directory in directories:
        (laptop.root / directory / "fees.txt").chmod(0o640)
    time.sleep(2)
    cluster.wait_for_sync()
    if not IS_CONTROL:
        laptop.run_command("free", "a")
        check_equal("the laptop's files after the eviction", read_tree(laptop.root), {})
    for directory, command in zip(directories, COMMANDS_BY_TARGET.values(), strict=True):
        subprocess.run(command, shell=True, cwd=desktop.root / directory, check=True)
    time.sleep(3)
    cluster.wait_for_sync()
    laptop.run_command("pin", "a")
    for target in COMMANDS_BY_TARGET:
        check_equal(f"mode of {target}", oct((laptop.root / target).stat().st_mode & 0o777), "0o640")


os.umask(0o022)
run_scenario(rename_evicted_files)
