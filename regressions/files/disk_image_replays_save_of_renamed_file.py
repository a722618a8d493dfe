"""A restored disk image does not repeat a queued save of a file that a colleague had renamed (needs root and a loop device)."""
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
        write_file(laptop.root / "plan.dwg", b"queued save of the plan")
        write_file(laptop.root / "site.dwg", b"queued save of the site")
        prefix = "" if IS_CONTROL else "final-"
        if not IS_CONTROL:
            for name in ("plan.dwg", "site.dwg"):
                (desktop.root / name).rename(desktop.root / f"{prefix}{name}")
            desktop.run_command("wait", "--until", "acknowledged")
        time.sleep(4)
        laptop.stop_daemon()
        run_program("umount", laptop.home)
        run_program("cp", "--sparse=always", image, backup)
        resume_laptop_from(image)

        write_file(desktop.root / f"{prefix}plan.dwg", b"successor of the queued save")
        (desktop.root / f"{prefix}site.dwg").unlink()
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
