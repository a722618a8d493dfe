# Benchmark runs

The runs behind [performance.md](../docs/performance.md). [benchmarks.md](../docs/benchmarks.md) defines the rows.

## Figures

The machines are AMD EPYC virtual machines with 32 cores, 128 GiB and ext4 without a journal, except where noted. Each cell lists
every run. Bold ratios exceed the limit of 1.10 for a regression; the [journal](regressions.md) has the known causes.

Commit `cdd78d7f` and release 0.1.0 (`95dcd2c`) alternated on an otherwise idle machine, with seeds 411 to 413. Its host was contended: the last
column has the CPU seconds that it withheld during each run, set-up included.

| Figure | `cdd78d7f` | Release 0.1.0 | Ratio of medians | Withheld: `cdd78d7f`; 0.1.0 |
|---|---|---|---|---|
| **S1, save p99** | 224, 233, 241 ms | 371, 186, 208 ms | **1.12** | 7, 3, 7; 59, 3, 9 |
| S1, save p50 | 89, 81, 86 ms | 121, 77, 81 ms | 1.06 | |
| S1, duration of the import | 12.5, 13.1, 13.4 s | 13.5, 11.5, 11.7 s | **1.12** | |
| S2, save p50 | 26.6, 27.6, 24.2 ms | 23.8, 20.1, 19.3 ms | **1.32** | 87, 48, 33; 29, 6, 2 |
| S2, save p99 | 69, 73, 69 ms | 96, 66, 76 ms | 0.91 | |
| S3, import | 8.38, 8.82, 9.73 s | 6.59, 8.22, 7.36 s | **1.20** | 8, 9, 35; 10, 0, 22 |
| S3, CPU seconds of the writer; readers; servers | 24, 25, 27; 84, 89, 96; 28, 31, 35 | 20, 18, 21; 69, 65, 74; 21, 19, 23 | 1.25; 1.28; 1.44 | |
| S6, restart, `--servers 10 --scale 0.4` | 1.20, 1.23, 1.61 s | 1.25, 1.12, 1.32 s | 0.98 | 2, 2, 2; 2, 3, 1 |

Other runs of 0.1.0 had an S6 of 1.03 to 1.11 s, so that ratio may be too low. M3 ran on both commits at once, on tmpfs, on another machine at a
load average of 20 to 90. The idle CPU time of `cdd78d7f` grows with the number of active processes.

| `m3 --servers 10`: 400,000 files | `cdd78d7f` | Release 0.1.0 | Ratio of medians | Target |
|---|---|---|---|---|
| Index bytes per file | 264, 264, 263 | 241, 242, 241 | 1.10 | 300 |
| Idle RSS | 198, 195, 198 MiB | 174, 174, 176 MiB | **1.14** | 200 MiB |
| Idle CPU, of one core | 0.60, 0.57, 0.43% | 0.10, 0.13, 0.13% | **4.3** | **Missed:** 0.5% |

Commit `116e143b` alternated with 0.1.0 in the same way, with seeds 321 to 323:

| Figure | `116e143b` | Release 0.1.0 | Ratio of medians |
|---|---|---|---|
| **S1, save p99** | 184, 261, 199 ms | 185, 177, 186 ms | 1.08 |
| S1, save p50 | 80, 102, 89 ms | 76, 74, 75 ms | **1.19** |
| S1, duration of the import | 11.8, 14.2, 12.9 s | 9.7, 10.1, 10.7 s | **1.28** |
| S2, save p50 | 20.6, 23.5, 21.5 ms | 19.3, 18.3, 19.8 ms | **1.11** |
| S2, save p99 | 65, 61, 109 ms | 85, 38, 41 ms | **1.58** |
| S3, import | 8.95, 7.86, 7.63 s | 8.86, 7.17, 6.63 s | 1.10 |
| S4, 1 GiB, `--servers 10` | 4.10, 4.05, 4.15 s | 3.79, 3.67, 3.86 s | 1.08 |
| S5r, rename, `--servers 10 --scale 0.4` | 5.01, 5.40, 5.84 s | 3.39, 5.71, 6.18 s | 0.95 |
| S5r, sent before coding | 0.38 MB | 1.37 MB | 0.28 |
| S6, restart, `--servers 10 --scale 0.4` | 1.43, 1.57, 1.58 s | 1.09, 1.11, 1.09 s | **1.44** |

M3 ran on both commits at once, on tmpfs, at a load average of 19 to 69. **The third run of `116e143b` has no figures: the importing
device exhausted its heap and exited.**

| `m3 --servers 10`: 400,000 files | `116e143b` | Release 0.1.0 | Target |
|---|---|---|---|
| Index bytes per file | 243, 245 | 240, 241, 241 | 300 |
| Idle RSS | **195, 196 MiB** | 174, 174, 174 MiB | 200 MiB |
| Idle CPU, of one core | **0.37, 0.67%** | 0.13, 0.10, 0.17% | 0.5% |
| Peak RSS, with the default 1 GiB heap | 1.2 GiB | 1.2 GiB | |

### Against Syncthing

**From here on, figures are from commit `243a382`, before release 0.1.0**, with default options and seeds 201 to 203, unless they say
otherwise. Flette and Syncthing alternated on an otherwise idle machine. Syncthing is 1.30.0, or 2.0.15 where that
[wins the row](syncthing.md). The ratios are those of the medians, and of Syncthing's best run to Flette's worst.

| Figure | `243a382` | Syncthing | Syncthing / Flette: median, worst | Target |
|---|---|---|---|---|
| S1, save p99 | 245, 207, 249 ms | 154, 158, 125 s | 629, 501 | 100x: met |
| S2, save p50 | 20.3, 18.7, 18.5 ms | 261, 239, 200 ms | 12.8, 9.9 | **Missed:** 20x |
| S2, save p99 | 50.3, 39.2, 40.2 ms | 576, 562, 380 ms | 14.0, 7.6 | **Missed:** 20x |
| S2e, save p50 | 21.2, 19.8, 22.5 ms | 168, 171, 168 ms | 7.9, 7.5 | No slower: met |
| S2e, save p99 | 49.9, 62.6, 69.8 ms | 340, 420, 475 ms | 6.7, 4.9 | No slower: met |
| S3, import | 6.76, 6.99, 5.81 s | 75.8, 76.8, 71.6 s | 11.2, 10.2 | 10x: met |
| S4, 1 GiB | 3.59, 3.57, 8.16 s | 6.10, 4.40, 3.32 s | 1.2, 0.41 | |
| S5, overwrite | 4.36, 1.32, 2.50 s | 2.52, 2.50, 2.45 s (2.0.15) | 1.0, 0.56 | **Missed:** 2x |
| S5, insert | 1.84, 1.14, 1.11 s | 2.15, 2.14, 2.25 s (2.0.15) | 1.9, 1.2 | **Missed:** 2x |
| S5, sent before coding | 0.39-0.73 MB | 1.1 MB; insert 1,075 MB | | 2 MB: met |
| S5r, rename | 7.50, 8.51, 8.27 s | 53.1, 57.1, 56.9 s, on another machine | | |
| S6, restart | 1.55, 1.63, 1.50 s | 11.0, 14.2, 15.7 s, on another machine | | |

![Save latency of `243a382` by percentile, with one curve per run; the baseline is `6438bf0`](../docs/latency.svg)

### Missed targets

The S1 p99 was 4.9-6.2 times that of S2 (target: 3). S3 and S4 took 2.2-2.9 and 1.8-3.4 times their rooflines (targets: 2 and 1.5).
The times of single stages are from the traces of earlier commits on the linked pages.

| Row | Measured bottleneck | Roofline | What was tried |
|---|---|---|---|
| S1 over S2 | Stages with an fsync take three quarters of a save's time, on a disk that all 34 nodes and the import share. | 5 ms on an idle disk; the p50 is 18 times that | [Save latency](save-latency.md) |
| S2 | Prepare waits for the slowest of 10 servers. Each spends about 5 ms of CPU time per save, with cold caches and a flat profile. | 5 ms; the p50 is 4 times that | [An idle save](save-latency.md#where-an-idle-saves-time-goes) |
| S3 | The readers use 66-73 of 102-109 CPU seconds, and Linux serializes their renames on the shared file system. On 32 cores the CPU time alone takes 3.3 s. | 2.4-2.7 s | [Imports](bulk-throughput.md), [readers](reader-throughput.md) |
| S4 | The download of 1.3 s starts only when the upload of 2.2 s is durable. They use 36-39 CPU seconds (68 in the slow run), half of them on the servers. | 1.3-2.4 s | [Large files](large-files.md) |
| S5 | The writer reads and chunks the whole file in 0.5 s, and the reader then writes a whole copy in 0.5-0.8 s. The runs above 1.4 s were not traced. | 0.3-0.6 s to write 1 GiB | [Large files](large-files.md) |
| S6 | The daemon is ready after 0.5 s. Its scan takes 0.8 s, two thirds of it in code that is not optimized yet. | 0.10 s for the same scan in C | [Restart](restart.md) |

### The slowest saves

These rows ran one at a time on a separate machine, whose host was contended during the second and third runs. The target for `s1f`
and `s1p` is 4 times the S1 p99, or 980 ms. **The third `s1p` run misses it**; the host withheld 195 CPU seconds in that minute.

| Saves during | Save p99, ms | Save p50, ms | Maximum, ms | Duration of that work, s |
|---|---|---|---|---|
| `s1f`: an import with 7 killed servers | 268, 262, 557 | 93, 74, 148 | 400, 336, 751 | 13, 27, 23 |
| `s1p`: an import with 7 suspended servers | 246, 593, 1,051 | 58, 208, 440 | 364, 715, 1,336 | 23, 20, 27 |
| `s1u`: a 5 GB upload | 189, 284, 326 | 69, 108, 112 | 234, 382, 464 | 29, 39, 40 |
| `s1g`: checkpoints, collection and compaction | 275, 431, 484 | 38, 118, 138 | 605, 649, 653 | 22, 21, 19 |
| `s1r`: the repair of 3 servers | 295, 483, 279 | 37, 56, 43 | 489, 697, 403 | 31, 33, 31 |
| `s1s`: stalls of 3 servers | 239, 332, 429 | 40, 46, 52 | 433, 463, 523 | |
| `s1c`: a cold start | 230, 241, 225 | 35, 44, 48 | 243, 281, 258 | |

### Slow links

One device is behind `--link 20mbit,40ms`, with 30 servers and `--readers 1` on an otherwise idle **8-core** machine. Saves use `--rate 14`.

| Work | Options | Result |
|---|---|---|
| `s4`, writer on the link | `--scale 0.02` | 96, 96, 96% of the link (target: 85%) |
| `s4`, reader on the link | `--scale 0.05 --link-device 1` | 95, 93, 94% of the link (target: 85%) |
| `s1`, importer on the link | `--scale 0.05` | Save p99 360, 692, 855 ms; p50 130, 116, 64 ms |
| `s1`, reader on the link | `--scale 0.1 --link-device 1` | Save p99 736, 1,408, 1,374 ms; p50 187, 278, 253 ms |
| `s1u`, uploader on the link | `--scale 0.005` | Save p99 331, 490, 313 ms; p50 113, 118, 119 ms |
| `s1u`, reader on the link | `--scale 0.01 --link-device 1` | Save p99 702, 1,056, 584 ms; p50 230, 243, 187 ms |

These runs predate the [transfer scheduler](transfer-scheduler.md), which also limits downloads.

### Stages and rooflines

With `FLETTE_JAVA_OPTS=-Dflette.trace=base/`, the save rows also print the time that each stage of a save takes.

| Resource, by `bin/bench roofline` on the machine of the slowest saves | Result |
|---|---|
| Sequential write with sync | 1,382, 1,197, 1,401 MB/s |
| 4 KiB append with fsync | p50 0.54, 0.46, 0.47 ms, p99 1.25, 1.27, 1.07 ms |
| 3 import trees | 4.0, 4.1, 4.4 s |
| One loopback connection | 2,328, 1,696, 2,052 MB/s |
| Hash; AES-GCM, on one core | 0.66, 0.80, 0.82; 0.10, 0.20, 0.19 ns per byte |
| Encoding 10 shares; decoding, on one core | 1.59, 1.81, 2.09; 0.61, 0.84, 0.90 ns per byte of content |

## 130 devices (S8)

These figures are from commit `243a382` and seed 201, on 160 virtual machines: 2 cores and ext4 each, and 8 cores and tmpfs
for device 0. Their network is tunneled, which uses their cores, and their processors can differ in speed by a factor of 2. After
correction each host's clock was within 2.9 ms of the reference. Each column has three rounds; the second suspends the 7 servers,
and the others kill them. One server's machine was lost by the end of the third round with 10 devices, so that round is computed
from the records of the other 39 hosts. All its devices passed verification.

| Save to the slowest reader, ms | 130 devices, 26 readers | 10 devices, 2 or 3 readers | Ratio |
|---|---|---|---|
| Steady, p50 | 49, 56, 60 | 31, 28, 29 | 1.6, 2.0, 2.1 |
| Steady, p99 | 153, 179, 183 | 95, 77, 142 | 1.6, 2.3, 1.3 |
| Import, p50 | 84, 69, 78 | 33, 36, 36 | 2.5, 1.9, 2.2 |
| **Import, p99** (target: within 2x) | 1,026, 1,631, 845 | 1,548, 562, 1,567 | 0.7, **2.9 (missed)**, 0.5 |
| Import, maximum | 1,346, 1,915, 1,421 | 2,196, 730, 2,469 | |
| Import with 7 failed servers, p99 | 1,034, 906, 860 | 902, 1,562, 810 | 1.1, 0.6, 1.1 |
| The same, maximum | 1,504, 1,358, 1,672 | 1,137, 2,314, 1,036 | |
| Reconnect, maximum | 2,950, 3,300, 2,834 | 734, 723, 832 | |
| Reconnect, until all are synced | 3,250, 3,500, 3,040 | 779, 773, 869 | |

The import's p99 varies more between rounds than between the two sizes. In [earlier traces](scale.md), the slowest
reader was mostly the importing device, which has 2 cores. An import reached its last reader in 24-33 s with 130 devices, and in
17-28 s with 10.

| Per node with 130 devices, median (maximum) | Steady CPU, % of a core | Import CPU | Steady RSS, MiB | Import RSS |
|---|---|---|---|---|
| Server | 14-18 (27) | 22-23 (48) | 160-165 (197) | 167-189 (301) |
| Device with 3 folders | 13-14 (28) | 14-15 (98) | 180-182 (255) | 182-184 (1,018) |
| Device 0 | 28-46 | 65-90 | 243-252 | 476-634 |

### Cost per change

`bin/bench s8 simulate --seed 1 --scale 0.1 --phase 60` counts frames in the simulator, without TLS and TCP overhead, for saves of
8 kB on average. The last column adds `--devices 1000 --servers 100 --rate 540` and has `--phase 6`; its window contains no round of
idle heartbeats or anti-entropy. It ran for about 25 minutes with `FLETTE_JAVA_OPTS=-Xmx40g`. CPU times are from the steady phases above.

| | 10 devices, 30 servers | 130 devices, 30 servers | 1,000 devices, 100 servers |
|---|---|---|---|
| Saves per second | 70 | 70 | 540 |
| Messages per save | 68 | 211 | 895 |
| kB per save | 76 | 416 | 2,845 |
| Messages per second and server | 189 | 524 | 4,957 |
| MB per second and server | 0.19 | 0.99 | 15.8 |
| CPU per save, all servers | 56-59 ms | 65-74 ms | Not measured |
| CPU per save, all devices | 25-27 ms | 242-267 ms | Not measured |

[1,000 devices](../docs/performance.md#1000-devices) derives the limits. [journal/scale.md](scale.md) and
[journal/subscriptions.md](subscriptions.md) have the other runs.

## Footprint, restart and catch-up

These rows have 30 servers and 2 devices. They shared 32 cores with test runs, on a contended host in the case of `m3f`. `m3f` and
`s7` have **one run each**. With 2 million files, `m3f` measured 238 index bytes per file including `.flette/` (254 in a folder whose
files all changed), 203 MiB of idle RSS and 0.23% of a core.

| Work | Result | Target |
|---|---|---|
| `m3f`: first sync of 2 million files | 589 s | |
| `m3f`: restart with 2 million files | 5.0 s | At most 10 times S6 |
| `s7`: return after 560,000 changes to 177,000 files | Listed in 10.5 s, on disk in 37 s | Listed within 60 s |
| `m3f`: return after 560,000 changes to 400,000 files | Listed in 21 s, on disk in 57 s | Listed within 60 s |
| `s7l`: new device, 133,000 files | Listed in 4.7, 7.3, 7.2 s, on disk in 23, 22, 24 s | Listed within 60 s |
| `m3f`: CPU time of one save on the writer and the reader | 10.6 and 9.7 ms at 2,000 files; 12.4 and 9.0 ms at 2 million | The same |
| `m3f`: median latency of those saves | 17 ms at 2,000 files; 24 ms at 2 million | |
| `m3f`: reads of all 32 idle processes from files and sockets | 5.6 KB/s | No rescan of a log |

A daemon returns unused heap about 30 s after a burst. Saves that are made during a catch-up
[have priority over it](../docs/formats/checkpoints.md#reading).

### Causal metadata (M1)

`bin/test --long -pl flette-testkit -am -Dtest=CausalMetadataTest -Dsurefire.failIfNoSpecifiedTests=false`, with the same figures on `116e143b` and 0.1.0, decodes
the segments that simulated devices store, and checks every conflict flag. The target is 2 KiB of context per segment.
On `cdd78d7f` the first three rows are the same; the last was stopped before it finished.

| Active devices | Retired | Closed replicas | Context, mean | Context, max | Base vectors, per segment |
|---|---|---|---|---|---|
| 3 | 0 | 0 | 43 B | 49 B | 0 |
| 130 | 0 | 0 | 1,159 B | 1,323 B | 0 |
| 3 | 0 | 10,000 | 888 B | 2,007 B | 327 B |
| 130 | 500 | 10,000 | 890 B | 2,007 B | 320 B |

## Commands and repair

`bin/bench c1 c2` with 30 servers on otherwise idle **8-core** machines. Each time runs from the start of the process to its exit;
those in ms are medians of 5. `status` does almost nothing but start a JVM.

| Command | `--scale 0.1`: 5,000 files, 200 saves, 1,000 conflicts | 50,000 files, 2,000 saves, 10,000 conflicts |
|---|---|---|
| `status` | 461, 500, 514 ms | 497, 475, 476 ms |
| `wait --until acknowledged`, with nothing to do | 470, 463, 474 ms | 471, 412, 463 ms |
| `wait --until synced`, with nothing to do | 448, 394, 535 ms | 467, 412, 522 ms |
| `conflicts` | 626, 657, 559 ms | 892, 1,157, 1,192 ms |
| `resolve` | 511, 541, 511 ms | 414, 527, 548 ms |
| `history` of an imported file | 577, 565, 612 ms | 595, 589, 642 ms |
| `history` of a file with a tenth of the saves | 529, 641, 607 ms | 667, 754, 729 ms |
| `history` of the folder | 760, 945, 831 ms | 859, 1,015, 1,036 ms |
| `restore --output` of a file | 619, 589, 560 ms | 419, 550, 609 ms |
| `restore --output` of the tree | 1.2, 1.1, 1.1 s | 3.9, 4.1, 3.9 s |
| `grid status` | 809, 826, 890 ms | 760, 715, 797 ms |
| `grid status` with one server stopped | 864, 834, 828 ms | 891, 907, 830 ms |
| `grid verify` of 0.15 and 1.5 GB | 2.0, 1.7, 2.0 s | 6.8, 6.6, 5.9 s |
| From the start of a wiped server until 10 shares: 15 and 148 MB | 2.6, 2.4, 2.8 s | 12.0, 12.3, 11.9 s |
| `cluster up` | 13.6, 11.5, 13.7 s | 14.2, 12.3, 13.5 s |
| `cluster down` | 0.9, 0.8, 0.9 s | 0.8, 0.8, 0.8 s |

The limit of 16 MiB/s accounts for 8.8 s of the larger repair. A server that drops packets instead of refusing a connection delays
`grid status` by 5 s.

## The web page

`PageBenchmark` generates an index of 2 million files, 100,000 per directory, with 10,000 conflicts, and queues 100,000 changes.
On `a4beb55`, with tmpfs and a load average of 46, Chromium showed the overview, a page of conflicts or a page of a directory in a
median of 161 to 226 ms, and at most 259 ms (7 loads each).

## History and restore

12 server processes on one shared 32-core Linux machine, with a load average of 60 to 180 from other work. Each row lists
three consecutive runs.

| Search of 253,639 segments with 507,278 records (`HistoryBenchmark`) | Changes | Seconds, from a cold start |
|---|---|---|
| One file | 3 to 11 | 2.93, 0.67, 1.13 |
| A small directory | about 500 | 2.20, 0.70, 1.17 |
| A directory with 5% of the folder | about 25,000 | 4.82, 2.14, 2.76 |
| The whole folder | 507,278 | 16.4, 22.0, 21.8 |

The time grows with the number of commits; larger logs have not been measured.

| `restore --at` of a deleted directory with 50,000 files, 200 MB | Seconds |
|---|---|
| Until the command returns | 15.6, 10.2, 10.1 |
| Further, until acknowledged and in a second device's working copy | 2.2, 2.5, 2.1 |

## Space after collection

The floor is 10/3 of the live bytes. The figures count volumes and indexes of 12 server processes on one
32-core machine, with R = 10 s, in one run of `acceptance/RetentionTest` under `bin/test --long`,
on `243a382`. The test stops waiting at its first reading below 1.15.

| Live files | Churn | Floor | Stored | Ratio |
|---|---|---|---|---|
| 50,000, log-normal with a median of 4 KiB | A random quarter is rewritten, twice | 1,409 MB | 1,564 MB | 1.11 |
| 100 of 2 MiB | 240 more are created and deleted | 699 MB | 749 MB | 1.07 |
