"""An absolute --exclude path through the configured, symbolically linked root excludes that directory, or is refused."""
from harness import *

is_control = "control" in sys.argv[1:]


def run_exclusion(cluster, laptop, office):
    write_file(office.root / "Photos/site.jpg", b"photo")
    cluster.wait_for_sync()
    link = cluster.temporary_directory / "Projects"
    link.symlink_to(laptop.root)
    config_path = laptop.home / "device.conf"
    config_path.write_text(config_path.read_text().replace('"folders/a"', f'"{link}"'))
    laptop.run_command("reload")
    directory = (laptop.root if is_control else link) / "Photos"
    result = laptop.run_command("folder", "selection", "add", "a", "--exclude", directory, check=False)
    print(f"exit_code={result.returncode} {result.stdout}{result.stderr}")
    if result.returncode == 0:
        # A removal outside the selection deletes nothing elsewhere.
        shutil.rmtree(directory, ignore_errors=True)
    cluster.wait_for_sync()
    check_equal("tree of the office", read_tree(office.root), {"Photos/site.jpg": b"photo"})


run_scenario(run_exclusion)
