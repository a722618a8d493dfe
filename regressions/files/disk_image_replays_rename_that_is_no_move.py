"""A restored disk image does not repeat a queued rename over a file or to another extension (needs root and a loop device)."""
from harness import *

IS_CONTROL = sys.argv[1:] == ["control"]
NAMES = ["plan.dwg", "site.dwg", "draft.dwg"]


def run_program(*arguments):
    subprocess.run([str(argument) for argument in arguments], check=True)


def test_image_restore(cluster, laptop, desktop):
    image, backup = (cluster.temporary_directory / name for name in ("disk.img", "backup.img"))

    def resume_laptop_from(image_path):
        run_program("mount", "-o", "loop", image_path, laptop.home)
        cluster.start_nodes()
        laptop.run_command("resume")
        cluster.wait_for_sync(120)

    laptop.stop_daemon()
    run_program("mkfs.ext4", "-q", "-J", "size=4", "-N", 2048, "-d", laptop.home, image, "2G")
    try:
        for name in NAMES:
            write_file(desktop.root / name, b"first version of " + name.encode())
        resume_laptop_from(image)
        laptop.run_command("pause")
        # The control's renames are published as moves, and the others as a save and a delete.
        edited_name, deleted_name = ("final.dwg", "old.dwg") if IS_CONTROL else ("plan.dwg", "site.bak")
        (laptop.root / "draft.dwg").rename(laptop.root / edited_name)
        (laptop.root / "site.dwg").rename(laptop.root / deleted_name)
        time.sleep(4)
        laptop.stop_daemon()
        run_program("umount", laptop.home)
        run_program("cp", "--sparse=always", image, backup)
        resume_laptop_from(image)

        write_file(desktop.root / edited_name, b"successor of the renamed file")
        (desktop.root / deleted_name).unlink()
        cluster.wait_for_sync()
        expected_tree = read_tree(desktop.root)
        laptop.stop_daemon()
        run_program("umount", laptop.home)
        resume_laptop_from(backup)
        check_equal("files on the desktop", read_tree(desktop.root), expected_tree)
        check_equal("conflicts", desktop.list_conflict_paths(), [])
    finally:
        cluster.run_command("cluster", "down", cluster.directory, check=False)
        subprocess.run(["umount", laptop.home])


run_scenario(test_image_restore)
