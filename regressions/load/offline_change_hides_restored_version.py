"""restore --at must give the version that was live at that time, also after a laptop has published older, concurrent changes."""
from harness import *

is_control, violations = "control" in sys.argv[1:], []
with Cluster("offline-change-hides-restored-version", 16000, server_count=10, device_count=2) as cluster:
    (desktop, laptop), names = cluster.devices, ["edited.txt", "deleted.txt"]

    def sync_devices():
        assert all(device.wait_for_state("synced", 120) for device in (laptop, desktop, laptop))

    def save_files(label):
        for name in names:
            desktop.write_file(f"site/{name}", f"{label} {name}".encode())
        assert desktop.wait_for_state("acknowledged", 120)

    def read_tree(root):
        return {path: read_file(f"{root}/{path}").decode() for path in list_files(root)}

    assert start_nodes(cluster.nodes)
    save_files("initial")
    sync_devices()
    laptop.call_api("pause", "POST")
    laptop.write_file("site/edited.txt", b"offline edit")
    os.unlink(f"{laptop.root}/site/deleted.txt")
    time.sleep(5)
    save_files("approved")
    time.sleep(2)
    restore_time_millis = int(time.time() * 1000)
    time.sleep(2)
    # The control publishes the same offline changes before the next save instead of after it.
    if is_control:
        laptop.call_api("resume", "POST")
        sync_devices()
    save_files("corrupt")
    laptop.call_api("resume", "POST")
    sync_devices()

    output_directory = f"{cluster.directory}/output"
    for options, root in ((["--output", output_directory], output_directory), (["--remove-new"], f"{desktop.root}/site")):
        result = run_command("restore", "--home", desktop.home, "a/site", "--at", restore_time_millis, *options)
        sync_devices()
        tree = read_tree(root)
        log_message(options[0], f"exit_code={result.returncode}", result.stdout.strip(), result.stderr.strip(), tree)
        violations += [f"restore --at {options[0]} (exit code {result.returncode}) lacks 'approved {name}': {tree}"
                       for name in names if f"approved {name}" not in tree.values()]
    exit_with_result(violations + cluster.list_exited_nodes())
