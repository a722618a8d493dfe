"""restore --at of a directory must include a file that was edited offline before the directory's rename."""
from harness import *

is_control, violations = "control" in sys.argv[1:], []
with Cluster("restore-omits-offline-edit", 16000, server_count=10, device_count=2) as cluster:
    desktop, laptop = cluster.devices

    def sync_devices():
        assert all(device.wait_for_state("synced", 120) for device in (desktop, laptop, desktop))

    assert start_nodes(cluster.nodes)
    desktop.write_file("Draft/plan.txt", b"initial plan")
    desktop.write_file("Draft/notes.txt", b"notes")
    sync_devices()
    # In the control the laptop is online, so its edit is published before the rename.
    if not is_control:
        laptop.call_api("pause", "POST")
    laptop.write_file("Draft/plan.txt", b"edited plan")
    time.sleep(4)
    restore_time_millis = int(time.time() * 1000)
    time.sleep(2)
    os.rename(f"{desktop.root}/Draft", f"{desktop.root}/Final")
    assert desktop.wait_for_state("acknowledged", 120)
    laptop.call_api("resume", "POST")
    sync_devices()
    assert desktop.read_file("Final/plan.txt") == b"edited plan"
    for name in ("plan.txt", "notes.txt"):
        desktop.write_file(f"Final/{name}", f"corrupt {name}".encode())
    sync_devices()

    output_directory, expected = f"{cluster.directory}/output", {"plan.txt": b"edited plan", "notes.txt": b"notes"}
    for options, root in ((["--output", output_directory], output_directory), ([], f"{desktop.root}/Final")):
        result = run_command("restore", "--home", desktop.home, "a/Final", "--at", restore_time_millis, *options)
        actual = {path: read_file(f"{root}/{path}") for path in list_files(root)}
        log_message(options[:1], f"exit_code={result.returncode}", result.stdout.strip(), result.stderr.strip())
        if actual != expected:
            violations.append(f"restore --at {options[:1]} (exit code {result.returncode}) gave {actual}; expected {expected}")
    exit_with_result(violations + cluster.list_exited_nodes())
