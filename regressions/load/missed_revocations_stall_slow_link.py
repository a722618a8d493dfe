"""A client that has missed revocations must catch up over a slow link, in a grid of 130 devices and 15 folders.

Usage: missed_revocations_stall_slow_link.py [device] [control]

Promises: `admin recover` works from an old backup (docs/recovery.md). A reachable device sees each version within 60 s
(docs/guarantees.md), and an interruption loses no completed part of a transfer (I12, docs/architecture.md).
Steps: one revocation has about 170 KB of keys, which a client downloads from all servers at once. This grid has only 10.
After 6 revocations, an earlier key backup is recovered over a downlink of 2 Mbit/s, and `admin publish` runs three times.
With `device`, a laptop with `download_limit = 256 kbit/s` is stopped during 3 revocations, and then needs one small file.
Expected: one copy of the statements takes 4 s, or 16 s with `device`.
Got: every command fails with "no confirmation within 15 s". With `device`, the file had not arrived after 240 s.
Control: `rotate-key` of one folder replaces the revocations.
"""
import os, signal, subprocess, sys
from harness import Cluster, exit_with_result, log_message, run_command, start_nodes, wait_until

IS_CONTROL: bool = "control" in sys.argv[1:]
ATTEMPT_COUNT: int = 3

if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--map-root-user", "--net", sys.executable, *sys.argv, "--in-namespace"])


def run_shell(commands: str) -> None:
    subprocess.run(["sh", "-ec", commands], check=True)


def limit_downloads(rate: str) -> None:
    """Limits the total download rate of all later connections, which have local ports from 49152."""
    run_shell(f"""
        echo 49152 65535 > /proc/sys/net/ipv4/ip_local_port_range
        tc qdisc add dev lo root handle 1: htb
        tc class add dev lo parent 1: classid 1:2 htb rate {rate} quantum 1500
        tc qdisc add dev lo parent 1:2 bfifo limit 64000
        tc filter add dev lo parent 1: protocol all u32 match ip dport 49152 0xc000 flowid 1:2""")


def run_admin(home: str, *arguments) -> bool:
    result = run_command("admin", *arguments, "--home", home)
    log_message("admin", *arguments[:2], "exit code", result.returncode, result.stderr.splitlines()[-1:])
    return result.returncode == 0


def select_change(device_count: int) -> list[str]:
    return ["rotate-key", "a"] if IS_CONTROL else ["revoke", *(device.name for device in cluster.devices[-device_count:])]


def check_recovery() -> list[str]:
    key_backup, passphrase_file, new_home = (f"{cluster.directory}/{name}" for name in ("grid.backup", "passphrase", "new-admin"))
    with open(passphrase_file, "w") as stream:
        stream.write("several random words\n")
    assert run_admin(admin_home, "backup", key_backup, "--passphrase-file", passphrase_file)
    assert any(run_admin(admin_home, *select_change(6)) for _ in range(ATTEMPT_COUNT))
    limit_downloads("2mbit")
    assert run_admin(new_home, "recover", key_backup, "--passphrase-file", passphrase_file)
    if any(run_admin(new_home, "publish") for _ in range(ATTEMPT_COUNT)):
        return []
    return [f"the recovered home reached no server in {ATTEMPT_COUNT + 1} commands, although all are reachable"]


def check_device() -> list[str]:
    writer, laptop = cluster.devices[:2]
    assert start_nodes([writer, laptop]) and laptop.wait_for_state("synced", 120)
    laptop.stop_daemon(signal.SIGTERM)
    with open(f"{laptop.home}/device.conf", "a") as stream:
        stream.write("download_limit = 256 kbit/s\n")
    assert any(run_admin(admin_home, *select_change(3)) for _ in range(ATTEMPT_COUNT))
    writer.write_file("plan.dwg", b"drawing")
    assert writer.wait_for_state("acknowledged", 120) and start_nodes([laptop])
    seconds = wait_until(lambda: laptop.read_file("plan.dwg") == b"drawing", 90)
    log_message("plan.dwg arrived after", seconds, "s")
    return [] if seconds is not None and seconds <= 60 else [f"plan.dwg arrived after {seconds or 'more than 90'} s; expected at most 60"]


run_shell("ip link set lo up mtu 1500 gso_max_size 1500; echo 32768 49151 > /proc/sys/net/ipv4/ip_local_port_range")
with Cluster("missed-revocations-stall-slow-link", 26600, server_count=10, device_count=130) as cluster:
    admin_home: str = f"{cluster.directory}/admin"
    folder_names: list[str] = list("bcdefghijklmno")
    assert start_nodes(cluster.servers)
    run_command("admin", "create-folder", *folder_names, "--home", admin_home).check_returncode()
    for folder_name in folder_names:
        run_command("admin", "share", folder_name, *(device.name for device in cluster.devices), "--home", admin_home).check_returncode()
    exit_with_result(check_device() if "device" in sys.argv[1:] else check_recovery())
