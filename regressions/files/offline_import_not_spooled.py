"""Each offline save reaches the history, also if it is one of four new files of 1 MiB."""
from harness import *

is_control = "control" in sys.argv[1:]
FILE_BYTES = 1 << 20


def run_saves(cluster, laptop, desktop):
    (laptop.root / "Photos").mkdir()
    cluster.wait_for_sync()
    laptop.run_command("pause")
    time.sleep(5)
    names = [f"site{index}.jpg" for index in range(1 if is_control else 4)]
    for name in names:
        write_file(laptop.root / "Photos" / name, os.urandom(FILE_BYTES))
    time.sleep(15)
    for name in names:
        write_file(laptop.root / "Photos" / name, b"cropped " + name.encode())
    time.sleep(4)
    laptop.run_command("resume")
    cluster.wait_for_sync()
    for name in names:
        sizes = [version.get("size") for version in desktop.list_versions(f"a/Photos/{name}")]
        check_equal(f"the history of {name} has the original, with sizes {sizes}", FILE_BYTES in sizes, True)


run_scenario(run_saves)
