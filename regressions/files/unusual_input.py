"""No file name, modification time, link or kind of ignore file stops a daemon or makes a command throw."""
from harness import *

NAMES = [
    "~$", "~$😀.docx", "😀.docx", "😀", ".~lock.#", "~.idlk", "~~.idlk", ".swp", "..swp", ".dwl", "._", "...", " ", "-", "%s%n%d",
    "{0}", "$1", "\\", "a\\", "a\nb", "\r", "\t.psd", ".psd", "İ.psd", "ß" * 127, "😀" * 63, "a." + "b" * 253, "\u0301", "\u202e.exe",
    "\ufffd", "\ufeff", "a\u0301" * 80, "\ufb2c" * 85, "*", "[", "?", "|", '"', "CON", "a:b", "flette~1", "recovered-1", "x_backup",
    "a.conflict-d000-99999999-999999-ffffff.txt", ".incoming--00000000-000000-000000", ".conflict-", "a.slog",
    os.fsdecode(b"\xff.psd"), os.fsdecode(b"~$\xed\xa0\x80"),
]
TIMES_SECONDS = [0, -1, -2 ** 31, 2 ** 31, 2 ** 33, 9_223_372_036, 15_000_000_000]
LINK_TARGETS = [".", "..", "/", "link3", "a" * 4095, "../" * 1000, os.fsdecode(b"\xff"), "a\nb", "//", "\\"]


def check_daemons(cluster, description):
    for device in cluster.devices:
        for state in ("acknowledged", "synced"):
            exit_code = device.wait_for_state(state, 20)
            print(f"{description}: wait until {state} on {device.name} exits with {exit_code}", flush=True)
        for arguments in (["status"], ["conflicts"], ["history", "a"]):
            result = device.run_command(*arguments, check=False)
            check_equal(f"{description}: exception of {arguments[0]} on {device.name}", "Exception" in result.stderr, False)
        if not check_equal(f"{description}: {device.name} runs", device.run_command("status", check=False).returncode, 0):
            raise RuntimeError(f"the daemon of {device.name} has stopped")


def write_entries(device, content):
    for index, name in enumerate(NAMES):
        for path in (device.root / "files" / name, device.root / "directories" / name / "a.psd"):
            write_file(path, content)
            time_nanos = TIMES_SECONDS[(index + len(content)) % len(TIMES_SECONDS)] * 10 ** 9
            os.utime(path, ns=(time_nanos, time_nanos))
    for index in range(len(LINK_TARGETS)):
        link = device.root / "files" / f"link{index}"
        link.unlink(missing_ok=True)
        link.symlink_to(LINK_TARGETS[(index + len(content)) % len(LINK_TARGETS)])


def run_inputs(cluster, laptop, desktop):
    write_entries(laptop, b"first")
    check_daemons(cluster, "creation")
    time.sleep(1)
    restore_time = int(time.time())
    time.sleep(1)

    laptop.run_command("pause")
    write_entries(laptop, b"laptop")
    write_entries(desktop, b"desktop")
    (desktop.root / "directories").rename(desktop.root / ("ø" * 127))
    time.sleep(3)
    laptop.run_command("resume")
    check_daemons(cluster, "conflicts")

    desktop.run_command("restore", desktop.root, "--at", restore_time, "--remove-new", check=False)
    check_daemons(cluster, "restore")

    ignore_file = laptop.root / ".fletteignore"
    for description, create_entry, remove_entry in [
        ("directory", ignore_file.mkdir, ignore_file.rmdir),
        ("pipe", lambda: os.mkfifo(ignore_file), ignore_file.unlink),
        ("link", lambda: ignore_file.symlink_to(".fletteignore"), ignore_file.unlink),
        ("binary", lambda: ignore_file.write_bytes(bytes(range(256)) * 200), ignore_file.unlink),
        ("large", lambda: ignore_file.write_bytes(b"a\n" * 2_000_000), ignore_file.unlink),
    ]:
        create_entry()
        check_daemons(cluster, f"ignore file as {description}")
        remove_entry()

    laptop.stop_daemon()
    shutil.rmtree(laptop.home / "state")
    cluster.start_nodes()
    check_daemons(cluster, "rebuild")
    shutil.rmtree(laptop.root / "files")
    check_daemons(cluster, "delete")


run_scenario(run_inputs)
