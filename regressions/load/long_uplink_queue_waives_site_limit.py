"""A slow uplink with a long queue must not waive the site limit while the other site receives the uploads.

Usage: long_uplink_queue_waives_site_limit.py [--control]

Promise: a writer puts at most 7 shares at one site, unless the other servers are unreachable or have "received no request for 10 s" (docs/repair.md).
Steps: 10 servers are at one site and 3 at another. The writer's uplink to the latter carries 64 kbit/s, and queues 64 packets (12 s).
The writer saves one file of 500 kB, and 12 small ones.
Expected: each acknowledged version has 3 holders at the second site.
Got: in about half of the runs some have none, although the link keeps delivering bytes.
Control: the link queues 2 s.
"""
import os, subprocess, sys, time
from harness import Cluster, exit_with_result, run_command, start_nodes

QUEUE_BYTES: int = 16_000 if "--control" in sys.argv[1:] else 96_000
BASE_PORT: int = int(os.environ.get("BASE_PORT", 26400))
REMOTE_NUMBERS: tuple[int, ...] = (10, 11, 12)

if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--map-root-user", "--net", sys.executable, *sys.argv, "--in-namespace"])


def run_shell(commands: str) -> None:
    subprocess.run(["sh", "-ec", commands], check=True)


run_shell("ip link set lo up mtu 1500 gso_max_size 1500; echo 32768 49151 > /proc/sys/net/ipv4/ip_local_port_range")
with Cluster("long-uplink-queue-waives-site-limit", BASE_PORT, server_count=13, device_count=1) as cluster:
    (writer,), admin_home = cluster.devices, f"{cluster.directory}/admin"
    assert start_nodes(cluster.servers)
    run_command("admin", "set-site", "office", *range(10), "--home", admin_home).check_returncode()
    run_command("admin", "set-site", "remote", *REMOTE_NUMBERS, "--home", admin_home).check_returncode()
    time.sleep(3)
    # Only the later connections, which are the writer's, have local ports from 49152.
    run_shell("echo 49152 65535 > /proc/sys/net/ipv4/ip_local_port_range")
    assert start_nodes([writer])
    writer.write_file("first", b"first")
    assert writer.wait_for_state("acknowledged", 60)
    run_shell(f"""
        tc qdisc add dev lo root handle 1: htb
        tc class add dev lo parent 1: classid 1:2 htb rate 64kbit quantum 1500
        tc qdisc add dev lo parent 1:2 bfifo limit {QUEUE_BYTES}""")
    for number in REMOTE_NUMBERS:
        run_shell("tc filter add dev lo parent 1: protocol all u32 match ip sport 49152 0xc000 "
                  f"match ip dport {BASE_PORT + number} 0xffff flowid 1:2")
    paths: list[str] = ["large"] + [f"small-{index}" for index in range(12)]
    for path in paths:
        writer.write_file(path, os.urandom(500_000 if path == "large" else 20_000))
        time.sleep(0 if path == "large" else 4)
    assert writer.wait_for_state("acknowledged", 240)
    run_shell("tc -s qdisc show dev lo parent 1:2; tc qdisc del dev lo root")
    holder_counts = {path: len(set(writer.list_holders(path)) & set(REMOTE_NUMBERS)) for path in paths}
    exit_with_result([f"{path} has {count} holders at the second site; expected 3" for path, count in holder_counts.items() if count < 3])
