"""An undo that deletes none of the users' files must not raise a notice of a mass delete.

Promise: docs/history.md, "Undo one device" and "Mass deletes".
Steps: d001 deletes Site, with 150 files, and later copies it back from a backup. d000 undoes d001.
Expected: exit code 0, the former tree, and no new notice.
Got: the undo publishes 150 temporary copies `undo-*` in the root, and deletes them. Every device keeps a notice
that a restore has deleted 150 files.

Control: the backup has other content.
"""
from harness import *

IS_CONTROL = "control" in sys.argv[1:]
FORMER_TREE = {f"Site/{index}.txt": b"text %d" % index for index in range(150)}


def test_undo_of_recreated_directory(cluster, office, laptop):
    for path, content in FORMER_TREE.items():
        write_file(laptop.root / path, content)
    write_file(laptop.root / "other.txt", b"other")
    cluster.wait_for_sync()
    time.sleep(1)
    since_millis = int(time.time() * 1000)
    time.sleep(1)
    shutil.rmtree(laptop.root / "Site")
    cluster.wait_for_sync()
    for path, content in FORMER_TREE.items():
        write_file(laptop.root / path, content + b" of the backup" if IS_CONTROL else content)
    cluster.wait_for_sync()
    time.sleep(6)

    result = office.run_command("undo", "a", "--device", laptop.name, "--since", since_millis, check=False)
    print(result.stdout[-1000:], result.stderr[-1000:])
    cluster.wait_for_sync()
    time.sleep(10)
    check_equal("exit code of the undo", result.returncode, 0)
    for device in cluster.devices:
        check_equal(f"further files on {device.name}", read_tree(device.root).keys() - FORMER_TREE.keys(), {"other.txt"})
        notices = device.call_api("GET", "mass-deletes")["mass_deletes"]
        check_equal(f"notices of {office.name} on {device.name}",
                    [notice for notice in notices if notice["device"] == office.name], [])


run_scenario(test_undo_of_recreated_directory)
