"""The save of a bundle undoes a colleague's concurrent chmod, delete and rename of entries that it did not change.

Promise: WC1, WC2, WC19, BR4, CO18.
Steps: the office is paused. In one bundle each, it runs `chmod 700` on the bundle, `chmod 700` on its subdirectory,
`chmod 444` on a file, deletes a file, or renames one. The laptop saves each bundle as applications do: it writes a copy
in which only `index.xml` differs, and renames that into place. The office resumes.
Expected: the office's changes and the new `index.xml` on both devices.
Got: the directories have mode 0755 again, also on the office's disk. The file is writable, the deleted file is back, and
the renamed one has both names.
--control: the laptop writes `index.xml` in place.
"""
from harness import *

IS_CONTROL = "--control" in sys.argv[1:]
BUNDLE_NAMES = ("restricted", "restricted_child", "read_only", "deleted", "renamed")


def write_bundle(directory, index_content):
    write_file(directory / "index.xml", index_content)
    write_file(directory / "data/salaries.csv", b"salaries")


def save_bundle(directory):
    if IS_CONTROL:
        write_file(directory / "index.xml", b"second")
        return
    write_bundle(directory.with_suffix(".new.tmp"), b"second")
    directory.rename(directory.with_suffix(".old.tmp"))
    directory.with_suffix(".new.tmp").rename(directory)
    shutil.rmtree(directory.with_suffix(".old.tmp"))


def test_bundle_save(cluster, office, laptop):
    for name in BUNDLE_NAMES:
        write_bundle(office.root / name, b"first")
    cluster.wait_for_sync()
    time.sleep(2)

    office.run_command("pause")
    expected_modes = {"restricted": 0o700, "restricted_child/data": 0o700, "read_only/data/salaries.csv": 0o444}
    for path, mode in expected_modes.items():
        (office.root / path).chmod(mode)
    (office.root / "deleted/data/salaries.csv").unlink()
    (office.root / "renamed/data/salaries.csv").rename(office.root / "renamed/data/2027.csv")
    expected_tree = read_tree(office.root) | {f"{name}/index.xml": b"second" for name in BUNDLE_NAMES}
    for name in BUNDLE_NAMES:
        save_bundle(laptop.root / name)
    time.sleep(4)
    laptop.run_command("wait", "--until", "acknowledged", "--timeout", 60)
    office.run_command("resume")
    cluster.wait_for_sync()

    for device in cluster.devices:
        for path, mode in expected_modes.items():
            check_equal(f"{device.name}: mode of {path}", oct((device.root / path).stat().st_mode & 0o777), oct(mode))
        check_equal(f"{device.name}: unexpected or missing files",
                    sorted(read_tree(device.root).items() ^ expected_tree.items()), [])


os.umask(0o022)
run_scenario(test_bundle_save)
