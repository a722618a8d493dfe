"""Resolve --keep FILE keeps the bytes that FILE has, or fails, if FILE was edited while one of 10 servers is down."""
from harness import *

is_control = "control" in sys.argv[1:]


def run_resolution(cluster, first, second):
    write_file(first.root / "plan.txt", b"base")
    cluster.wait_for_sync()
    first.run_command("pause")
    for device in cluster.devices:
        write_file(device.root / "plan.txt", f"edit by {device.name}".encode())
    first.run_command("resume")
    cluster.wait_for_sync()

    server_home = cluster.directory / "servers" / "s009"
    os.kill(json.loads((server_home / "run" / "daemon.json").read_text())["process_id"], signal.SIGTERM)
    if not wait_until(lambda: json.loads(first.run_command("status", "--json").stdout)["reachable_server_count"] == 9):
        raise RuntimeError("reachable_server_count is not 9")
    copy_path = next(first.root.glob("plan.conflict-*"))
    if not is_control:
        write_file(copy_path, b"both edits, merged by hand")
    time.sleep(5)
    kept_content = read_file(copy_path)
    result = first.run_command("resolve", "a/plan.txt", "--keep", copy_path.name, check=False)
    print(f"exit_code={result.returncode} {result.stdout}{result.stderr}")
    cluster.start_nodes()
    cluster.wait_for_sync()
    for device in cluster.devices:
        print(device.name, read_tree(device.root))
        expected_content = kept_content if result.returncode == 0 else b"edit by d000"
        check_equal(f"plan.txt on {device.name}", read_file(device.root / "plan.txt"), expected_content)


run_scenario(run_resolution)
