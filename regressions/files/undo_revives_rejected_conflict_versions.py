"""The undo of a mass delete must not undo the earlier delete of one version of a conflict."""
from harness import *

IS_CONTROL = sys.argv[1:] == ["control"]
FILE_COUNT = 120


def list_notice_lines(device):
    return [line for line in device.run_command("status").stdout.splitlines() if "to undo that" in line]


def test_undo(cluster, office, laptop):
    for index in range(FILE_COUNT):
        write_file(office.root / f"Sheets/sheet{index}.dwg", f"sheet {index}".encode())
    cluster.wait_for_sync()
    laptop.run_command("pause")
    write_file(laptop.root / "Sheets/sheet0.dwg", b"rejected version")
    write_file(office.root / "Sheets/sheet0.dwg", b"chosen version")
    office.run_command("wait", "--until", "acknowledged")
    laptop.run_command("resume")
    cluster.wait_for_sync()
    if IS_CONTROL:
        office.run_command("resolve", "a/Sheets/sheet0.dwg", "--keep", "sheet0.dwg")
    else:
        # This deletes only the laptop's version, and the conflict copy takes the name.
        (laptop.root / "Sheets/sheet0.dwg").unlink()
        cluster.wait_for_sync()
    cluster.wait_for_sync()
    expected_tree = read_tree(laptop.root)
    if expected_tree["Sheets/sheet0.dwg"] != b"chosen version" or len(expected_tree) != FILE_COUNT:
        raise RuntimeError("the conflict is not resolved")
    # Deletes with a gap above 5 s belong to different groups.
    time.sleep(8)
    shutil.rmtree(laptop.root / "Sheets")
    cluster.wait_for_sync()
    if not wait_until(lambda: list_notice_lines(laptop), 20, 1):
        raise RuntimeError("no mass-delete notice")
    (line,) = list_notice_lines(laptop)
    result = laptop.run_command("restore", "a/Sheets", "--missing-only", "--at", line.split()[-1], check=False)
    print(line, result.returncode, result.stdout, result.stderr, sep="\n")
    cluster.wait_for_sync()
    print("conflicts:", office.list_conflict_paths())
    for device in cluster.devices:
        check_equal(f"files on {device.name} that differ from those before the delete",
                    dict(read_tree(device.root).items() - expected_tree.items()), {})


run_scenario(test_undo)
