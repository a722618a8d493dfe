"""A restored administrator home must not apply an offline change again that was published and undone since its backup."""
from harness import *

is_control, violations = "control" in sys.argv[1:], []


def run_admin(home, *arguments):
    result = run_command("admin", *arguments, "--home", home)
    log_message("admin", *arguments[:3], "->", result.returncode, (result.stdout + result.stderr).strip()[:300])
    return result.returncode == 0


with Cluster("restored-home-repeats-offline-change", 16000, server_count=10, device_count=1) as cluster:
    (writer,), home, backup = cluster.devices, f"{cluster.directory}/admin", f"{cluster.directory}/admin-backup"
    # The operator frees space with a short retention, and then sets 30 days again. The control's backup follows the publication.
    assert run_admin(home, "set-retention", "a", "5s", "--force", "--offline")
    if not is_control:
        shutil.copytree(home, backup)
    assert start_nodes(cluster.servers) and run_admin(home, "publish")
    if is_control:
        shutil.copytree(home, backup)
    assert run_admin(home, "set-retention", "a", "30d")

    assert start_nodes([writer]) and writer.wait_for_state("synced", 120)
    writer.write_file("plan.dwg", b"version 1")
    assert writer.wait_for_state("acknowledged", 120)
    first_version = writer.call_api("history", folder="a", path="plan.dwg", limit=1)["versions"][0]["version"]
    writer.write_file("plan.dwg", b"version 2")
    assert writer.wait_for_state("acknowledged", 120)

    shutil.rmtree(home)
    shutil.copytree(backup, home)
    listing = run_command("admin", "list", "--home", home)
    log_message("admin list:", listing.returncode, listing.stdout[-200:], listing.stderr)
    # A restart only shortens the wait for the next checkpoint.
    writer.stop_daemon(signal.SIGTERM)
    assert start_nodes([writer])
    time.sleep(35)

    output_path = f"{cluster.directory}/restored.dwg"
    result = run_command("restore", "a/plan.dwg", "--version", first_version, "--output", output_path, "--home", writer.home)
    if read_file(output_path) != b"version 1":
        violations.append(f"version 1 is not restorable after 'admin list' in the restored home: {result.stderr.strip()}")
    exit_with_result(violations + cluster.list_exited_nodes())
