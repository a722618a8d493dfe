"""A save that restores earlier bytes must survive a concurrent edit, also after a chmod (P3).

The laptop is suspended during the upload of its edit. The control omits the chmod.
"""
from harness import *

IS_CONTROL = sys.argv[1:] == ["control"]


def get_process_id(home):
    return json.loads((home / "run" / "daemon.json").read_text())["process_id"]


def test_reverted_save(cluster, office, laptop):
    path = office.root / "plan.txt"
    write_file(path, b"approved")
    cluster.wait_for_sync()
    server_id = get_process_id(sorted((cluster.directory / "servers").iterdir())[0])
    laptop_id = get_process_id(laptop.home)
    try:
        # One slow server keeps the upload in progress until the laptop is suspended.
        os.kill(server_id, signal.SIGSTOP)
        write_file(laptop.root / "plan.txt", b"laptop edit")
        time.sleep(2.5)
        os.kill(laptop_id, signal.SIGSTOP)
        os.kill(server_id, signal.SIGCONT)
        for content in (b"office experiment", b"approved"):
            write_file(path, content)
            office.run_command("wait", "--until", "acknowledged", "--timeout", 60)
        if not IS_CONTROL:
            path.chmod(0o444)
            office.run_command("wait", "--until", "acknowledged", "--timeout", 60)
    finally:
        os.kill(server_id, signal.SIGCONT)
        os.kill(laptop_id, signal.SIGCONT)
    cluster.wait_for_sync()
    time.sleep(5)
    cluster.wait_for_sync()
    print(office.run_command("history", "a/plan.txt").stdout)
    for device in cluster.devices:
        check_equal(f"contents on {device.name}", sorted(read_tree(device.root).values()),
                    [b"approved", b"laptop edit"])
    check_equal("conflicts", len(office.list_conflict_paths()), 1)


run_scenario(test_reverted_save)
