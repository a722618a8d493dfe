"""The undo of a mass delete must restore a moved file, also if another file is created at its first path after the delete."""
from harness import *

IS_CONTROL = sys.argv[1:] == ["control"]
FILE_COUNT = 120
NEW_FILE_COUNT = 30


def list_notice_lines(device):
    return [line for line in device.run_command("status").stdout.splitlines() if "to undo that" in line]


def test_undo(cluster, office, laptop):
    for index in range(FILE_COUNT):
        write_file(office.root / f"Current/sheet{index}.dwg", f"phase 1, sheet {index}".encode())
    cluster.wait_for_sync()
    (office.root / "Current").rename(office.root / "Archive")
    cluster.wait_for_sync()
    archive_tree = read_tree(office.root / "Archive")
    shutil.rmtree(laptop.root / "Archive")
    cluster.wait_for_sync()
    if not IS_CONTROL:
        for index in range(NEW_FILE_COUNT):
            write_file(office.root / f"Current/sheet{index}.dwg", f"phase 2, sheet {index}".encode())
        cluster.wait_for_sync()
    if not wait_until(lambda: list_notice_lines(office), 20, 1):
        raise RuntimeError("no mass-delete notice")
    (line,) = list_notice_lines(office)
    result = office.run_command("restore", "a/Archive", "--missing-only", "--at", line.split()[-1], check=False)
    print(line, result.returncode, result.stdout, result.stderr, sep="\n")
    cluster.wait_for_sync()
    print("remaining notices:", list_notice_lines(office))
    check_equal("files that are missing after the undo", sorted(set(archive_tree) - set(read_tree(office.root / "Archive"))), [])


run_scenario(test_undo)
