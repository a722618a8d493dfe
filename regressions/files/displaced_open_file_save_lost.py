"""A save through an undetected open handle survives a mass change and a lost index (needs root)."""
from harness import *

is_control = "control" in sys.argv[1:]
DAEMON_USER_ID = 65534
FILE_COUNT = 20 if is_control else 1100


def check_save(cluster, document, root, description):
    content = f"save {description}".encode()
    document.write(content)
    document.close()
    time.sleep(1)
    cluster.wait_for_sync()
    is_stored = wait_until(lambda: any(read_file(path) == content for path in root.rglob("*") if path.is_file()), 12, 1)
    check_equal(f"the save {description} is below the laptop's root", is_stored, True)


def run_saves(cluster, laptop, desktop):
    if os.geteuid() != 0:
        raise RuntimeError("the files must belong to another user than the daemon, which needs root")
    os.umask(0)
    names = [f"Project/sheet{index}.db" for index in range(FILE_COUNT)]
    for name in names:
        write_file(laptop.root / name, b"1")
    os.utime(laptop.root / names[0], (time.time() - 3600,) * 2)
    write_file(laptop.second_root / "costs.db", b"1")
    cluster.wait_for_sync()

    first_document = open(laptop.root / names[0], "r+b", buffering=0)
    laptop.run_command("pause")
    for name in names:
        write_file(desktop.root / name, b"2")
    desktop.wait_for_state("acknowledged")
    laptop.run_command("resume")
    cluster.wait_for_sync()
    # The daemon applies the budget of retained files every 10 s.
    time.sleep(12)
    check_save(cluster, first_document, laptop.root, f"after {FILE_COUNT} files were replaced")

    second_document = open(laptop.second_root / "costs.db", "r+b", buffering=0)
    write_file(desktop.second_root / "costs.db", b"2")
    cluster.wait_for_sync()
    laptop.stop_daemon()
    for path in [] if is_control else (laptop.home / "state").glob("folder-*"):
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    cluster.start_nodes()
    cluster.wait_for_sync()
    check_save(cluster, second_document, laptop.second_root, "after the restart")


run_scenario(run_saves, user_id=DAEMON_USER_ID)
