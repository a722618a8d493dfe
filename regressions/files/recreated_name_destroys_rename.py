"""A renamed file or directory survives a concurrent offline delete, also if the deleted name is then used again."""
from harness import *

is_control = "control" in sys.argv[1:]


def run_recreation(cluster, laptop, desktop):
    write_file(desktop.root / "Inbox" / "scan.pdf", b"signed contract")
    write_file(desktop.root / "Export" / "sheet.pdf", b"sheet as issued")
    write_file(desktop.root / "Export" / "schedule.pdf", b"schedule as issued")
    cluster.wait_for_sync()
    laptop.run_command("pause")
    (desktop.root / "Inbox" / "scan.pdf").rename(desktop.root / "Inbox" / "contract.pdf")
    (desktop.root / "Export").rename(desktop.root / "Issued")
    desktop.run_command("wait", "--until", "acknowledged", "--timeout", 60)

    (laptop.root / "Inbox" / "scan.pdf").unlink()
    shutil.rmtree(laptop.root / "Export")
    # Exceeds the longest documented capture delay of a delete, which is 30 s.
    time.sleep(40)
    new_contents = [] if is_control else [b"parking receipt", b"new draft"]
    for path, content in zip(["Inbox/scan.pdf", "Export/draft.pdf"], new_contents):
        write_file(laptop.root / path, content)
    time.sleep(5)
    laptop.run_command("resume")
    cluster.wait_for_sync()
    time.sleep(25)
    cluster.wait_for_sync()
    for device in cluster.devices:
        tree = read_tree(device.root)
        print(device.name, tree, "conflicts:", device.list_conflict_paths())
        for content in [b"signed contract", b"sheet as issued", b"schedule as issued"] + new_contents:
            check_equal(f"{device.name} has {content} under some name", content in tree.values(), True)
        check_equal(f"{device.name} Inbox/contract.pdf", tree.get("Inbox/contract.pdf"), b"signed contract")


run_scenario(run_recreation)
