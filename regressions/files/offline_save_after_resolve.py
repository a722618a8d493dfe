"""Offline saves reach the history after a resolve, a conflict copy's delete or edit, or a rename that changes the extension."""
from harness import *

SAVE_INTERVAL_SECONDS = 5
is_control = "control" in sys.argv[1:]


def list_history_contents(device, path):
    contents = []
    for version in device.list_versions(path):
        if version["kind"] == "file":
            output_path = device.cluster.temporary_directory / version["version"]
            device.run_command("restore", f"a/{version['path']}", "--version", version["version"], "--output", output_path)
            contents.append(read_file(output_path))
    return contents


def run_offline_saves(cluster, laptop, desktop):
    conflict_directories = ["resolve", "delete_copy", "edit_copy"]
    for directory in conflict_directories + ["change_extension"]:
        write_file(laptop.root / directory / "plan.txt", b"base")
    cluster.wait_for_sync()
    laptop.run_command("pause")
    for directory in conflict_directories:
        write_file(laptop.root / directory / "plan.txt", b"edit by laptop")
        write_file(desktop.root / directory / "plan.txt", b"edit by desktop")
    laptop.run_command("resume")
    cluster.wait_for_sync()
    copies = {directory: next((laptop.root / directory).glob("plan.conflict-*")) for directory in conflict_directories}

    laptop.run_command("pause")
    saved_paths = {directory: laptop.root / directory / "plan.txt" for directory in conflict_directories + ["change_extension"]}
    if not is_control:
        laptop.run_command("resolve", "a/resolve/plan.txt", "--keep", "plan.txt")
        copies["delete_copy"].unlink()
        saved_paths["edit_copy"] = copies["edit_copy"]
        saved_paths["change_extension"] = saved_paths["change_extension"].rename(laptop.root / "change_extension" / "plan.md")
    expected_contents = [b"offline save 1", b"offline save 2", b"offline save 3"]
    for content in expected_contents:
        time.sleep(SAVE_INTERVAL_SECONDS)
        for path in saved_paths.values():
            write_file(path, content)
    time.sleep(SAVE_INTERVAL_SECONDS)
    laptop.run_command("resume")
    cluster.wait_for_sync()
    for directory in saved_paths:
        contents = list_history_contents(desktop, f"a/{directory}")
        check_equal(f"offline saves in the history of {directory}", [content for content in expected_contents if content in contents], expected_contents)


run_scenario(run_offline_saves)
