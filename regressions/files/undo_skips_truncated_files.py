"""`flette undo` restores no truncated file if one deleted empty file cannot return. Usage: SCRIPT [control]

Promise (HI14, docs/history.md): of a file that the device edited, the undo "restores the version before its edits".
Steps: after time T, d001 truncates 20 drawings to 0 bytes, and deletes the empty notes.txt. d000 saves a new notes.txt, and runs
`undo --device d001 --since T`.
Expected: the drawings are restored, and the new notes.txt stays.
Got: exit code 1. Each drawing is skipped with "its former path 'notes.txt' is in use", also when the undo is repeated.
Control: the deleted notes.txt is not empty.
"""
import sys
import time

from harness import check_equal, read_tree, run_scenario, write_file

DRAWINGS = {f"Drawings/{index:02}.dwg": b"drawing %d" % index for index in range(20)}


def run_undo(cluster, colleague, author):
    for path, content in DRAWINGS.items():
        write_file(colleague.root / path, content)
    write_file(colleague.root / "notes.txt", b"old notes" if sys.argv[-1] == "control" else b"")
    cluster.wait_for_sync()
    time.sleep(2)
    since_millis = int(time.time() * 1000)
    time.sleep(1)

    for path in DRAWINGS:
        write_file(author.root / path, b"")
    (author.root / "notes.txt").unlink()
    cluster.wait_for_sync()
    write_file(colleague.root / "notes.txt", b"new notes")
    cluster.wait_for_sync()

    result = colleague.run_command("undo", "a", "--device", author.name, "--since", since_millis, check=False)
    print(f"{result.stdout}{result.stderr}")
    check_equal("exit code of the undo", result.returncode, 0)
    cluster.wait_for_sync()
    for device in cluster.devices:
        check_equal(f"{device.name}: tree after the undo", read_tree(device.root), DRAWINGS | {"notes.txt": b"new notes"})


run_scenario(run_undo)
