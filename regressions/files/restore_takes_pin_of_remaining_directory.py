"""A directory that a restore leaves in place must keep its pin, and can be pinned.

Promise: OD3 ("a pin covers later files") and OD6.
Steps: a colleague moves Project/Survey to Site/Survey. A laptop with files on demand pins Site/Survey. The colleague
runs `restore Project --at --remove-new`, which leaves Site/Survey, and then saves a new file there. The laptop pins
Site/Survey again, and the colleague saves another file.
Expected: `pin --list` has Site/Survey throughout, and the laptop has all its files.
Got: the pin is at Project/Survey, also after the second `pin`, and the laptop lacks the new files.
Control (--control): the restore has no `--remove-new`.
"""
from harness import *

IS_CONTROL = sys.argv[1:] == ["--control"]


def check_pin(description, laptop, desktop):
    pins = laptop.run_command("pin", "a", "--list").stdout
    check_equal(f"Site/Survey is in {pins!r} {description}", "Site/Survey" in pins, True)
    check_equal(f"files {description}", read_tree(laptop.root / "Site"), read_tree(desktop.root / "Site"))


def test_pin_of_remaining_directory(cluster, laptop, desktop):
    laptop.run_command("folder", "on-demand", "a")
    write_file(desktop.root / "Project/Survey/north.dwg", b"north")
    (desktop.root / "Site").mkdir()
    cluster.wait_for_sync()
    time.sleep(1)
    time_millis = int(time.time() * 1000)
    time.sleep(1)
    os.rename(desktop.root / "Project/Survey", desktop.root / "Site/Survey")
    cluster.wait_for_sync()
    laptop.run_command("pin", "a/Site/Survey")
    options = [] if IS_CONTROL else ["--remove-new"]
    print(desktop.run_command("restore", "a/Project", "--at", time_millis, *options, check=False).stdout)
    cluster.wait_for_sync()
    write_file(desktop.root / "Site/Survey/south.dwg", b"south")
    cluster.wait_for_sync()
    check_pin("after the restore", laptop, desktop)
    print(laptop.run_command("pin", "a/Site/Survey", check=False).stdout)
    write_file(desktop.root / "Site/Survey/east.dwg", b"east")
    cluster.wait_for_sync()
    check_pin("after the second pin", laptop, desktop)


run_scenario(test_pin_of_remaining_directory)
