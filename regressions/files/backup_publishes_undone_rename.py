"""A restored backup publishes no queued rename that its user has undone since."""
from harness import *

IS_CONTROL = sys.argv[1:] == ["control"]


def test_restore(cluster, office, laptop):
    expected_tree = {"Project/plan.dwg": b"plan", "Project/site.dwg": b"site"}
    for path, content in expected_tree.items():
        write_file(office.root / path, content)
    cluster.wait_for_sync()
    backup = cluster.temporary_directory / "backup"
    laptop.run_command("pause")
    (laptop.root / "Project").rename(laptop.root / "Mistake")
    time.sleep(8)
    laptop.stop_daemon()
    subprocess.run(["cp", "-a", laptop.home, backup], check=True)

    cluster.start_nodes()
    (laptop.root / "Mistake").rename(laptop.root / "Project")
    time.sleep(5)
    laptop.run_command("resume")
    cluster.wait_for_sync()
    write_file(office.root / "later.txt", b"later")
    expected_tree["later.txt"] = b"later"
    cluster.wait_for_sync()
    check_equal("files before the restore", read_tree(office.root), expected_tree)
    print(office.run_command("history", office.root / "Project/plan.dwg").stdout)

    laptop.stop_daemon()
    if not IS_CONTROL:
        shutil.rmtree(laptop.home)
        subprocess.run(["cp", "-a", backup, laptop.home], check=True)
    cluster.start_nodes()
    laptop.run_command("resume")
    cluster.wait_for_sync(120)
    time.sleep(3)
    cluster.wait_for_sync()
    for device in cluster.devices:
        check_equal(f"files on {device.name}", read_tree(device.root), expected_tree)


run_scenario(test_restore)
