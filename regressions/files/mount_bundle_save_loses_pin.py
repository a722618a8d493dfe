"""A pinned bundle stays pinned after its save in the mount, as it does in the working copy. Needs fuse3.

Promise: OD3 (a pin covers later files), and docs/on-demand.md: "A change in it is a change of the working copy".
Steps: the laptop pins Site.gdb, and saves it in the mount: it writes a new directory, renames the bundle to a backup,
renames the new directory to its name, and deletes the backup. A colleague then adds a file to the bundle.
Expected: Site.gdb is pinned, and the laptop has the new file.
Got: the pin names the deleted backup, so the new file is absent and the others are evictable.
With --control the laptop saves in the working copy.
"""
from harness import *
from mount_harness import mount_folder


def save_bundle(bundle):
    staged, backup = bundle.with_suffix(".new"), bundle.with_suffix(".old")
    write_file(staged / "table", (bundle / "table").read_bytes() + b" and the laptop's edit")
    write_file(staged / "index", (bundle / "index").read_bytes())
    bundle.rename(backup)
    staged.rename(bundle)
    shutil.rmtree(backup)


def test_save(cluster, laptop, desktop):
    laptop.run_command("folder", "on-demand", "a")
    write_file(desktop.root / "Site.gdb/table", b"v1")
    write_file(desktop.root / "Site.gdb/index", b"index")
    cluster.wait_for_sync()
    laptop.run_command("pin", "a/Site.gdb")
    with mount_folder(laptop) as mount_point:
        save_bundle((laptop.root if "--control" in sys.argv else mount_point) / "Site.gdb")
        cluster.wait_for_sync()
    write_file(desktop.root / "Site.gdb/later", b"later")
    cluster.wait_for_sync()
    check_equal("pins", laptop.run_command("pin", "a", "--list").stdout.split(), ["a/Site.gdb"])
    check_equal("files on the laptop", sorted(read_tree(laptop.root / "Site.gdb")), ["index", "later", "table"])


run_scenario(test_save)
