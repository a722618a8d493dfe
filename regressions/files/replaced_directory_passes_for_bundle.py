"""A replaced directory that is no saved bundle must not replace the files that a colleague has renamed meanwhile.

Promise: BR4, BR9, WC22 (docs/working-copy.md: a saved bundle "is renamed into place within 1 s of its last write, and has
at least half of the files unchanged").
Steps: the office is paused, and renames `Current` to `Archive` in one directory per case. The laptop removes `Current`, and:

- `large`: renames a new directory into place. All its files have other bytes, but the former sizes (6 MB, as raw images do).
- `sample`: renames a new directory into place, which has only the first 16 of 116 files.
- `umask`: runs `cp -r` of a template with umask 002, and then copies a second directory.
- `tar`: extracts a template with `tar -m`, and writes a log beside it.
- `added`, `edited`, `chmod`: renames a directory into place that was prepared seconds earlier, and then changes it.

Expected: `Archive` has the former files, and `Current` the new ones.
Got: `Current` is gone. Its files have replaced those in `Archive`, and the others there are deleted, without a conflict.
--control: `large` has other sizes, `sample` has 15 files, and the other cases omit their last command.
"""
from harness import *

IS_CONTROL = "--control" in sys.argv[1:]
FORMER_FILES = {"a.txt": b"a", "b.txt": b"work on b", "sub/c.txt": b"c", "sub/d.txt": b"work on d"}
TEMPLATE_FILES = {"a.txt": b"a", "b.txt": b"empty", "sub/c.txt": b"c"}
LARGE_BYTES = 6_000_000
ASSET_FILES = [(f"assets/{index}.txt", b"asset %d" % index) for index in range(16)]
RENAME_COMMAND = 'mv "$1" Current'
# name: (former files, new files, replacing command, following command)
CASES = {
    "large": ({f"{index}.tif": bytes([index]) * LARGE_BYTES for index in (1, 2)},
              {f"{index}.tif": bytes([index + 2]) * (LARGE_BYTES + IS_CONTROL) for index in (1, 2)},
              'cp -r "$1" "$1.new"; mv "$1.new" Current', ":"),
    "sample": (dict(ASSET_FILES) | {f"work/{index}.txt": b"work %d" % index for index in range(100)},
               dict(ASSET_FILES[IS_CONTROL:]), 'cp -r "$1" "$1.new"; mv "$1.new" Current', ":"),
    "umask": (FORMER_FILES, TEMPLATE_FILES, 'chmod -R g+w "$1"; umask 002; cp -r "$1" Current', 'cp -r "$1" Other'),
    "tar": (FORMER_FILES, TEMPLATE_FILES, 'mkdir Current; tar -C "$1" -cf - . | tar -C Current -xmf -', "date > log"),
    "added": (FORMER_FILES, TEMPLATE_FILES, RENAME_COMMAND, "date > Current/log"),
    "edited": (FORMER_FILES, TEMPLATE_FILES, RENAME_COMMAND, "sleep 0.3; date >> Current/b.txt"),
    "chmod": (FORMER_FILES, TEMPLATE_FILES, RENAME_COMMAND, "chmod -R g+w Current"),
}


def write_files(directory, files):
    for path, content in files.items():
        write_file(directory / path, content)


def test_replaced_directory(cluster, office, laptop):
    for name, (former_files, new_files, _, _) in CASES.items():
        write_files(laptop.root / name / "Current", former_files)
        write_files(cluster.temporary_directory / name, new_files)
    cluster.wait_for_sync()
    time.sleep(2)

    office.run_command("pause")
    expected_trees = {}
    for name, (former_files, _, command, following_command) in CASES.items():
        (office.root / name / "Current").rename(office.root / name / "Archive")
        script = f"rm -r Current; {command}; {':' if IS_CONTROL else following_command}"
        subprocess.run(["bash", "-ec", script, "bash", cluster.temporary_directory / name],
                       cwd=laptop.root / name, check=True)
        expected_trees[name] = read_tree(laptop.root / name) | {
            f"Archive/{path}": content for path, content in former_files.items()}
        time.sleep(2)
    laptop.run_command("wait", "--until", "acknowledged", "--timeout", 60)
    office.run_command("resume")
    cluster.wait_for_sync()

    for device in cluster.devices:
        for name, expected_tree in expected_trees.items():
            tree = read_tree(device.root / name)
            check_equal(f"{device.name}: missing or replaced files of {name}",
                        sorted(path for path, content in expected_tree.items() if tree.get(path) != content), [])


os.umask(0o022)
run_scenario(test_replaced_directory)
