# A benchmark of an office on capped links

## Problem

The S rows run on loopback with files of 4 KiB, where an import took 9 s against Syncthing's 76 s. With 1 Gbit/s links and real
file sizes both take about 78 s, because a writer sends 3.33 times the content. Nothing in the repository could show that.

## Choices

| Question | Choice | Alternative |
|---|---|---|
| Links | A namespace per node, with `veth` and `tbf` | `LinkProxy` caps one device, and cannot cap the traffic between servers that a relay upload adds. |
| Clean-up | Unnamed namespaces, each held by a process that reads a pipe from the harness. Daemons get a parent-death signal. After SIGKILL of the harness, 0 of 18 processes and no data were left. | `ip netns add` needs unique names, and leaks them after a crash. |
| Delay | Two TAP interfaces and a queue in the harness | The test machine's kernel has no `netem`. A TCP proxy hides the round trip from slow start. |
| Site devices and 26 readers | An office of their own | In one office, the site would download the import for 19 minutes. |
| Several imports | An office for each | One import occupies 30 GB of tmpfs. |

## Baseline

One run each with seed 101, on 32 cores of an AMD EPYC machine. The measured links carried 958 and 19.1 Mbit/s, with BBR. R5 and R6 had one save per size.

| Row | `ccf68664` | `a1280468` | Syncthing 1.30.0 | Link time |
|---|---|---|---|---|
| R1: p50; p99; maximum | 67; 422; 1,139 ms | 89; 449; 1,037 ms | 42; 81; 83 s | 8 ms |
| R2, 100 kB: cold; warm | 53; 19 ms | 67; 30 ms | See below | 0.8 ms |
| R2, 1 MB: cold; warm | 102; 63 ms | 139; 85 ms | See below | 8 ms |
| R3, three saves of 20 MB | 0.90, 0.89, 2.84 s | 0.90, 0.88, 2.87 s | 1.06, 1.61, 1.71 s | 0.17 s |
| R3, three saves of 200 MB | 7.5, 7.7, 9.7 s | 7.6, 7.5, 9.5 s | 10.5, 18.9, 18.7 s | 1.7 s |
| R4, 2,675 MB | 77.3 s | 78.4 s | 79.6 s | 22.3 s |
| Sent by the importer, over the content | 3.35 | 3.35 | 3.46 | |
| CPU seconds: importer; 6 readers; servers | 81; 357; 254 | 133; 512; 284 | 361; 874 | |
| R5: 1 MB; 20 MB | 1.6; 28.8 s | 1.6; 28.8 s | 2.9; 58.7 s | 0.42; 8.4 s |
| R6 | 9.25 s | 9.28 s | 8.45 s | 8.4 s |

- The virtual CPUs waited for the host for 298 s in the office run of `a1280468`, and for 175 s in that of `ccf68664`. Part of the difference in R2 and in CPU time may come from that.
- The third save of one size loses 2 s, because it could be a restored backup.
- The first 1 MB from the site sent 4.86 MB instead of 3.35. Retransmissions are the likely cause: ten connections start at once behind a queue of 250 kB.
- Syncthing 2.0.15 had not finished the import after the 240 s that this run allowed, so it has no valid figure.

## Before the release of 0.2

`f6763aaa` and `ccf68664` alternately, with seeds 7301 to 7303, on the same kind of machine: `bin/bench office r1 --no-peer`, then `bin/bench s1 s3`.

| Figure | `f6763aaa` | `ccf68664` |
|---|---|---|
| R1: p99 in ms | 332, 315, 350 | 358, 452, 352 |
| R1: p50 in ms | 67, 60, 67 | 68, 62, 58 |
| R4 in s, for 2,564, 2,918 and 2,783 MB | 73.8, 84.1, 79.4 | 74.1, 83.7, 79.2 |
| S1: p99 in ms | 236, 288, 228 | 248, 324, 267 |
| S1: its import in s | 20.0, 24.4, 20.1 | 16.0, 18.3, 15.4 |
| S3 in s | 14.0, 16.6, 13.1 | 9.7, 9.0, 9.6 |
| S3: the writer's CPU seconds | 44, 51, 41 | 34, 31, 34 |

The ranges of S1 overlap, and those of R1 nearly do, so neither is a shown gain. S3 is 46% slower, and `s5r` 36% in one run; both exceed the allowed 10%
([why](tree-model-cost.md)). R2, R3, R5, R6 and `s5r` had one run each, with seeds 7311 and 7312; [performance.md](../docs/performance.md#the-office) has them.
R8, R9 (`--saves 1`) and `m3 --scale 0.125` had one run of `8c81e455` with seed 7321, and none of `ccf68664`. They need 140, 180 and 250 s; a first attempt had allowed less.
M3 shared the machine with R8. During R9 the virtual CPUs waited for the host for 73 s, so its distance from earlier runs of `ccf68664` (10.3-10.8 s; 154-182 ms) needs alternating runs.

## Mistakes in the harness

| Symptom | Cause | Change |
|---|---|---|
| The site's link measured 191 Mbit/s. | Linux answers ARP for any local address on any interface, so the probe reached the harness through the site's own bridge. | That bridge has no ARP. |
| Syncthing took 142-148 ms for every R2 figure, whatever the size. | The saves were 100 ms apart, and it sends at most one index update in 250 ms. | Saves are 400 ms apart. |
| R3's median hid the 2 s of the third save. | | R3 also reports its slowest save. |
| The small office, at 200 Mbit/s and 14 saves a second, used 62 CPU seconds for an import with 4 s of link time. | It was bound by 4 shared cores. | Half the rate, files and saves |
