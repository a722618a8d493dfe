"""A restore must not overwrite an unrelated file of the same name that began as the same template, or empty."""
import sys
from harness import *

IS_CONTROL = sys.argv[1:] == ["control"]
INITIAL_CONTENTS = {"letter.odt": b"template", "notes.txt": b""}


def write_files(cluster, device, get_content):
    for name, initial_content in INITIAL_CONTENTS.items():
        write_file(device.root / "post" / name, get_content(initial_content))
    cluster.wait_for_sync()


def test_restore_beside_new_file(cluster, restorer, author):
    write_files(cluster, author, lambda initial: initial)
    write_files(cluster, author, lambda _: b"offer for Hansen")
    time.sleep(1)
    restore_millis = int(time.time() * 1000)
    time.sleep(1)
    for name in INITIAL_CONTENTS:
        (author.root / "post" / name).unlink()
    cluster.wait_for_sync()
    write_files(cluster, author, lambda initial: b"other template" if IS_CONTROL else initial)
    write_files(cluster, author, lambda _: b"letter to Olsen")

    result = restorer.run_command("restore", "a/post", "--at", restore_millis, check=False)
    cluster.wait_for_sync()

    check_equal("exit code of the restore", result.returncode, 1)
    for name in INITIAL_CONTENTS:
        check_equal(f"content of {name}", read_file(author.root / "post" / name), b"letter to Olsen")


run_scenario(test_restore_beside_new_file)
