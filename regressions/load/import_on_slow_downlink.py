"""A new device must finish reading an import on a downlink of 4 KiB/s, where one TLS record can take over 10 s.

With --check-stalls, no connection may be closed as stalled either.
"""

import os, subprocess, sys
from harness import Cluster, exit_with_result, list_files, read_file, start_nodes, wait_until

FILE_COUNT = 3000  # The random names alone need 90 s.
TIMEOUT_SECONDS = 600

if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--map-root-user", "--net", sys.executable, *sys.argv, "--in-namespace"])


def run_shell(commands):
    subprocess.run(["sh", "-ec", commands], check=True)


run_shell("ip link set lo up mtu 1500 gso_max_size 1500; echo 32768 49151 > /proc/sys/net/ipv4/ip_local_port_range")
with Cluster("import-on-slow-downlink", 16100, server_count=10, device_count=2) as cluster:
    writer, reader = cluster.devices
    for _ in range(FILE_COUNT):
        writer.write_file(f"backlog/{os.urandom(120).hex()}", b"")
    if not start_nodes([*cluster.servers, writer]) or not writer.wait_for_state("acknowledged", 120):
        raise RuntimeError("setup failed: the import is acknowledged")

    # Only the later connections, which are the reader's, have local ports from 49152.
    run_shell("""
        echo 49152 65535 > /proc/sys/net/ipv4/ip_local_port_range
        tc qdisc add dev lo root handle 1: htb
        tc class add dev lo parent 1: classid 1:2 htb rate 32768bit quantum 1500
        tc qdisc add dev lo parent 1:2 bfifo limit 16000
        tc filter add dev lo parent 1: protocol all u32 match ip dport 49152 0xc000 flowid 1:2""")
    reader.start_daemon()
    seconds = wait_until(lambda: len(list_files(reader.root)) == FILE_COUNT, TIMEOUT_SECONDS, 2)
    run_shell("tc -s qdisc show dev lo parent 1:2")
    print(f"the reader has {len(list_files(reader.root))} files after {seconds or TIMEOUT_SECONDS:.0f} s")
    violations = [] if seconds else [f"the reader lacks files after {TIMEOUT_SECONDS} s"]
    if "--check-stalls" in sys.argv and b"no bytes received" in read_file(reader.log_path):
        violations.append("a read failed, because its connection was closed as stalled")
exit_with_result(violations)
