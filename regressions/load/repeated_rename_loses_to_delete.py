"""A renamed file or directory must survive a concurrent delete, also after a second rename and a rename of its parent."""
from harness import *

is_control, violations = "control" in sys.argv[1:], []
with Cluster("repeated-rename-loses-to-delete", 16000, server_count=10, device_count=2) as cluster:
    desktop, laptop = cluster.devices

    def sync_devices():
        assert all(device.wait_for_state("synced", 120) for device in (desktop, laptop, desktop, laptop))

    assert start_nodes(cluster.nodes)
    for path in ("Site/sketch.dwg", "Site/Draft/plan.dwg", "Site/Draft/section.dwg"):
        desktop.write_file(path, path.encode())
    sync_devices()
    laptop.call_api("pause", "POST")
    os.unlink(f"{laptop.root}/Site/sketch.dwg")
    shutil.rmtree(f"{laptop.root}/Site/Draft")
    # The control reaches the same names without the intermediate ones.
    renames = ([("sketch.dwg", "facade.dwg"), ("Draft", "Issued")] if is_control else
               [("sketch.dwg", "option.dwg"), ("Draft", "Review"), ("option.dwg", "facade.dwg"), ("Review", "Issued")])
    for source, target in [(f"Site/{source}", f"Site/{target}") for source, target in renames] + [("Site", "Harbour")]:
        os.rename(f"{desktop.root}/{source}", f"{desktop.root}/{target}")
        assert desktop.wait_for_state("acknowledged", 120)
    laptop.call_api("resume", "POST")
    sync_devices()
    # Another device publishes a deleted, renamed file again after 10 to 15 s.
    time.sleep(20)
    sync_devices()
    expected = ["Harbour/Issued/plan.dwg", "Harbour/Issued/section.dwg", "Harbour/facade.dwg"]
    for device in cluster.devices:
        if sorted(list_files(device.root)) != expected:
            violations.append(f"{device.name} has {sorted(list_files(device.root))}; expected {expected}")
    exit_with_result(violations + cluster.list_exited_nodes())
