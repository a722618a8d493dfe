"""`discard` moves every queued save that it discards to .flette/discarded."""
from harness import *

is_control = "control" in sys.argv[1:]
SAVES = [b"plan, first offline save", b"plan, second offline save", b"sketch, saved and later removed"]


def list_stored_contents(cluster, laptop):
    """Returns the contents of all files below the laptop's root, .flette included."""
    return [read_file(path) for path in laptop.root.rglob("*") if path.is_file()]


def run_discard(cluster, laptop, desktop):
    write_file(desktop.root / "Site" / "plan.dwg", b"base")
    cluster.wait_for_sync()
    cluster.run_command("admin", "share", "a", laptop.name, "--read-only", "--home", cluster.directory / "admin")
    time.sleep(4)
    for name, content in zip(["plan.dwg", "plan.dwg", "sketch.dwg"], SAVES):
        write_file(laptop.root / "Site" / name, content)
        time.sleep(4)
    (laptop.root / "Site" / "sketch.dwg").unlink()
    time.sleep(4)
    if not all(content in list_stored_contents(cluster, laptop) for content in SAVES):
        raise RuntimeError("the saves are not in the spool before the discard")
    if not is_control:
        print(laptop.run_command("discard", "a/Site").stdout)
    time.sleep(8)
    for content in SAVES:
        check_equal(f"{content!r} exists below the laptop's root", content in list_stored_contents(cluster, laptop), True)


run_scenario(run_discard)
