"""`undo --device` must not move a document that is open on the device that runs it, also not with its directory.

Promise: HI15, docs/history.md ("A path is listed as `skipped`, and the exit code is 1, if it is open"), and
docs/working-copy.md ("An open document stays at its old path until it is closed, and its saves arrive at the new one").
Steps: d001 renames Draft to Final. On d000 an application opens Final/plan.odt: it has a lock file and a descriptor for
writing. d000 undoes d001. The application then saves by a rename over Final/plan.odt, removes its lock file, and closes.
Expected: the save succeeds, and the folder has one file, with the saved content.
Got: exit code 0 and "1 renamed". The save fails with ENOENT. The lock file has moved to Draft, where the application
does not remove it.
Control (--control): d001, on which the document is not open, runs the undo.
"""
from harness import *

IS_CONTROL = sys.argv[1:] == ["--control"]


def test_undo_with_open_document(cluster, office, laptop):
    write_file(office.root / "Draft/plan.odt", b"text")
    cluster.wait_for_sync()
    time.sleep(1)
    since_millis = int(time.time() * 1000)
    time.sleep(1)
    os.rename(laptop.root / "Draft", laptop.root / "Final")
    cluster.wait_for_sync()
    directory = office.root / "Final"
    write_file(directory / ".~lock.plan.odt#", b",user,host,10.01.2027 09:00,file:///profile;")
    with open(directory / "plan.odt", "r+b"):
        time.sleep(3)
        result = (laptop if IS_CONTROL else office).run_command(
            "undo", "a", "--device", laptop.name, "--since", since_millis, check=False)
        print("exit code", result.returncode, result.stdout, result.stderr)
        cluster.wait_for_sync()
        if check_equal("the open document is at its path", (directory / "plan.odt").exists(), True):
            write_file(directory / "lu1234.tmp", b"edited text")
            os.rename(directory / "lu1234.tmp", directory / "plan.odt")
    (directory / ".~lock.plan.odt#").unlink(missing_ok=True)
    time.sleep(4)
    cluster.wait_for_sync()
    for device in cluster.devices:
        tree = read_tree(device.root)
        check_equal(f"contents of {sorted(tree)} on {device.name}", list(tree.values()), [b"edited text"])


run_scenario(test_undo_with_open_document)
