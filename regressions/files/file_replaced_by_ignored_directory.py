"""The delete of a synced file is published, also if an ignored directory takes its name."""
from harness import *

is_control = "control" in sys.argv[1:]


def run_replacement(cluster, first, second):
    write_file(first.root / ".fletteignore", b"cache/\n")
    (first.root / "cache").symlink_to("../scratch")
    cluster.wait_for_sync()
    (first.root / "cache").unlink()
    if is_control:
        cluster.wait_for_sync()
    write_file(first.root / "cache/tile.bin", b"tile")
    cluster.wait_for_sync()
    wait_until(lambda: not os.path.lexists(second.root / "cache"))
    check_equal("paths on the second device", list(read_tree(second.root)), [".fletteignore"])


run_scenario(run_replacement)
