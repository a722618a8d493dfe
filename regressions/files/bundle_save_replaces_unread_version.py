"""A stale save that creates the document's directory again replaces a colleague's unread version, with no conflict.

Promise: WC31, BR3.
Steps: the laptop loads `Project/facade.psd`. The office's edit is installed there, and no process reads it. The laptop
saves its edit of the first version: it writes a new directory and renames that into place, or, with the argument
`remove`, runs `rm -r Project` and writes it again at once.
Expected: a conflict with both edits.
Got: the office's edit is in no working copy.
--control: the laptop deletes and writes only the file.
"""
from harness import *

IS_CONTROL = "--control" in sys.argv[1:]


def test_stale_bundle_save(cluster, office, laptop):
    write_file(office.root / "Project/facade.psd", b"first")
    cluster.wait_for_sync()
    time.sleep(2)
    directory = laptop.root / "Project"
    laptop_content = read_file(directory / "facade.psd") + b" with the laptop's edit"
    time.sleep(1)
    office_content = b"the office's edit"
    write_file(office.root / "Project/facade.psd", office_content)
    cluster.wait_for_sync()
    time.sleep(2)

    if IS_CONTROL:
        (directory / "facade.psd").unlink()
        write_file(directory / "facade.psd", laptop_content)
    elif "remove" in sys.argv[1:]:
        shutil.rmtree(directory)
        write_file(directory / "facade.psd", laptop_content)
    else:
        write_file(laptop.root / "new.tmp/facade.psd", laptop_content)
        directory.rename(laptop.root / "old.tmp")
        (laptop.root / "new.tmp").rename(directory)
        shutil.rmtree(laptop.root / "old.tmp")
    time.sleep(3)
    cluster.wait_for_sync()
    for device in cluster.devices:
        contents = read_tree(device.root).values()
        check_equal(f"missing contents on {device.name}",
                    [content for content in (office_content, laptop_content) if content not in contents], [])


run_scenario(test_stale_bundle_save)
