"""A file is not published after an acknowledged rule covers it, also if its upload had begun."""
from harness import *

is_control = "control" in sys.argv[1:]


def add_rule(laptop, desktop):
    write_file(laptop.root / ".fletteignore", b"*.bak\nprivate.mp4\n")
    if not wait_until(lambda: b"private.mp4" in read_file(desktop.root / ".fletteignore")):
        raise RuntimeError("the rule did not reach the desktop")


def run_upload(cluster, laptop, desktop):
    write_file(laptop.root / ".fletteignore", b"*.bak\n")
    with open(laptop.home / "device.conf", "a") as configuration:
        configuration.write("\nupload_limit = 8 Mbit/s\n")
    laptop.run_command("reload")
    cluster.wait_for_sync()
    if is_control:
        add_rule(laptop, desktop)
    # The upload of 8 MB takes about 27 s at this limit.
    content = os.urandom(8_000_000)
    write_file(laptop.root / "private.mp4", content)
    time.sleep(3)
    add_rule(laptop, desktop)
    if desktop.list_versions("a/private.mp4"):
        raise RuntimeError("the file was published before the rule")
    cluster.wait_for_sync()
    versions = desktop.list_versions("a/private.mp4")
    if not check_equal("versions of the ignored file in the desktop's history", versions, []):
        output_file = cluster.temporary_directory / "restored.mp4"
        desktop.run_command("restore", "a/private.mp4", "--version", versions[0]["version"], "--output", output_file, check=False)
        print("the desktop can read its content:", read_file(output_file) == content)


run_scenario(run_upload)
