"""An edit that is concurrent with its directory's rename stays in a working copy, although a rule matches its new path."""
from harness import *

is_control = "control" in sys.argv[1:]
SAVES = {"plan.bak": b"edit by laptop", "site.bak": b"new file by laptop"}


def run_rename(cluster, laptop, desktop):
    # The rules are those of the example in docs/working-copy.md.
    write_file(desktop.root / ".fletteignore", b"*.bak\n!Leveranse/*.bak\n" + (b"!Issued/*.bak\n" if is_control else b""))
    for name in ("plan.bak", "plan.dwg"):
        write_file(desktop.root / "Leveranse" / name, b"base " + name.encode())
    cluster.wait_for_sync()
    laptop.run_command("pause")
    for name, content in SAVES.items():
        write_file(laptop.root / "Leveranse" / name, content)
    (desktop.root / "Leveranse").rename(desktop.root / "Issued")
    time.sleep(2)
    desktop.run_command("wait", "--until", "acknowledged", "--timeout", 60)
    laptop.run_command("resume")
    cluster.wait_for_sync()
    time.sleep(25)
    cluster.wait_for_sync()
    for device in cluster.devices:
        print(device.name, read_tree(device.root), device.get_status())
    contents = [content for device in cluster.devices for content in read_tree(device.root).values()]
    for content in SAVES.values():
        check_equal(f"{content!r} is in a working copy", content in contents, True)


run_scenario(run_rename)
