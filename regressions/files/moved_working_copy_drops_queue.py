"""Queued deletes and renames survive the documented move of a working copy to another disk."""
from harness import *

is_control = "control" in sys.argv[1:]


def run_move(cluster, laptop, desktop):
    for name in ("obsolete.dwg", "Draft/plan.dwg"):
        write_file(desktop.root / name, name.encode())
    cluster.wait_for_sync()
    laptop.run_command("pause")
    (laptop.root / "obsolete.dwg").unlink()
    (laptop.root / "Draft").rename(laptop.root / "Final")
    time.sleep(5)
    laptop.stop_daemon()
    new_root = cluster.temporary_directory / "new_disk"
    if is_control:
        laptop.root.rename(new_root)
    else:
        # What `mv` does between two file systems.
        subprocess.run(["cp", "-a", laptop.root, new_root], check=True)
        shutil.rmtree(laptop.root)
    configuration = laptop.home / "device.conf"
    lines = [f"folder.a = {new_root}" if line.startswith("folder.a") else line for line in configuration.read_text().splitlines()]
    configuration.write_text("\n".join(lines) + "\n")
    cluster.start_nodes()
    laptop.run_command("resume")
    cluster.wait_for_sync(120)
    for root in (new_root, desktop.root):
        check_equal(f"files in {root.name}", list(read_tree(root)), ["Final/plan.dwg"])


run_scenario(run_move)
