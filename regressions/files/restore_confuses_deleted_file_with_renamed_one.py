"""A directory restore must treat a deleted file and the file that was renamed to its name as two files."""
from harness import *

IS_CONTROL = sys.argv[1:] == ["control"]
NEW_NAME = "final.dwg" if IS_CONTROL else "plan.dwg"


def test_restore(cluster, office):
    directory = office.root / "Site"
    for name in ("draft.dwg", "plan.dwg"):
        write_file(directory / name, b"content of " + name.encode())
        cluster.wait_for_sync()
    time.sleep(1)
    restore_millis = int(time.time() * 1000)
    time.sleep(1)
    (directory / "plan.dwg").unlink()
    cluster.wait_for_sync()
    (directory / "draft.dwg").rename(directory / NEW_NAME)
    cluster.wait_for_sync()
    write_file(directory / NEW_NAME, b"damaged draft")
    cluster.wait_for_sync()

    result = office.run_command("restore", "a/Site", "--at", restore_millis, "--missing-only", check=False)
    print(result.returncode, result.stdout, result.stderr, read_tree(directory))
    check_equal("--missing-only restores the deleted file or exits with 1",
                b"content of plan.dwg" in read_tree(directory).values() or result.returncode == 1, True)
    cluster.wait_for_sync()
    result = office.run_command("restore", "a/Site", "--at", restore_millis, check=False)
    print(result.returncode, result.stdout, result.stderr, read_tree(directory))
    check_equal("the renamed file is restored under its present name", read_file(directory / NEW_NAME), b"content of draft.dwg")


run_scenario(test_restore, device_count=1)
