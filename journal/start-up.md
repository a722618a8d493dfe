# Start-up time and footprint of the JVM

## Problem

With only the serial collector and compact object headers, an idle server in a 10-server cluster had used 5.2 CPU seconds
and had 150 MiB resident. A cluster of 50 nodes would need over 2 minutes to start on 2 cores. `flette status` took 0.55 s.

All figures are from a shared 32-core machine with a load average of 20 to 59. CPU time and memory are comparable between
rows; wall times differ by less than their noise in several rows. Daemon figures are means over the nodes, 7 s after
`cluster up`, from `/proc/PID/smaps_rollup` and `stat`. PSS divides shared pages among the processes.

## Daemons

Each row adds to the one above. One run per row, except three alternating runs for the last two.

| Change | RSS (MiB) | PSS (MiB) | CPU (s) |
|---|---|---|---|
| Serial collector, compact headers, `-Xms48m` | 150 | 125 | 5.2 |
| `CICompilerCount=2` | 139 | 115 | 4.6 |
| `TrimNativeHeapInterval=5000` | 127 | 104 | 4.8 |
| `MALLOC_ARENA_MAX=2` | 112 | 88 | 4.5 |
| BouncyCastle's jar unsigned, `MetaspaceSize=96m` (not measured separately), 2 devices connected | 107-114 | 77-84 | 3.6-4.2 |
| Ahead-of-time cache, not relocated | 116-117 | 71 | 2.9-3.2 |

Devices in the last two rows: RSS 116-129 and 135-143 MiB, PSS 85-99 and 90-97 MiB, CPU 4.2-5.2 and 3.4-3.6 s. The cache
therefore saves about a quarter of the CPU time, and raises a device's RSS by about 16 MiB of shared pages. It takes 54 MB
on disk and about 11 s after each build. `AotTraining` runs 10 servers and 2 devices in one JVM to produce it.

`MetaspaceSize` targets a 45 ms full collection that class loading triggered 6 s after the start. Of the CPU time that
remains in a server's start, the two compiler threads take about 60%.

## Short commands

`flette status` through the launcher, means of 15 runs. The launcher itself takes about 50 ms, including the checksum of
the sources. Compare within a series only.

| Series | Variant | Wall (ms) | User CPU (ms) |
|---|---|---|---|
| 1 | No cache | 672 | 909 |
| 1 | Cache | 596 | 855 |
| 1 | Cache, C1 only | 441 | 613 |
| 2 | Cache, models of all commands built | 550 | 899 |
| 2 | Cache, model of the named command only | 844 (one run of 2.5 s) | 800 |
| 2 | The same, C1 only | 480 | 619 |
| 3 | No cache | 522 | 716 |
| 3 | Cache | 432 | 687 |
| 3 | Cache without class linking | 461 | 635 |
| 3 | A cache for clients only, without class linking | 469 | 632 |

The guess that the cache would remove most of the time was wrong. picocli's class files are too old for the JVM to archive
(a dynamic CDS archive skips them too), so they are parsed and verified in every run: about 130 ms of a 390 ms trace. Another
180 ms pass before `main`, with 6,300 cached classes loaded eagerly. Without eager linking, or with a second cache for
clients, the total was no lower.

## Decision

One cache for daemons and commands, C1 only for commands that just send a request, and only the named command's model.
Programs that call a daemon often should use
the local API, as `ProcessCluster` does.

## Newer class files for picocli

Release 0.1.0 rewrote picocli's classes as Java 8 class files with stack maps (`bin/lib/UpgradeClassFiles.java` in `95dcd2c`), so
that the cache took them. A `status` then loads 62 classes from outside the cache instead of 242. Medians of 9 alternating runs from an
unpacked release, at a load average of about 45:

| Command | Change | Wall (ms) | CPU (ms) |
|---|---|---|---|
| `status` | None | 620 | 923 |
| `status` | Rewritten classes | 535 | 722 |
| `status` | Also without picocli's SQL and time converters and closures; not kept | 512 | 716 |
| `grid status` | Rewritten classes | 1,315 | 2,338 |
| `grid status` | Also C1 only | 1,100 | 1,645 |
| `conflicts` | Rewritten classes | 526 | 832 |
| `conflicts` | Also C1 only | 502 | 681 |

C1 only is now the default. Devices, `grid verify` and the commands that run scrypt keep C2.

## Unchanged jars

A rewritten jar matches neither its published checksum nor its signature, so an administrator cannot verify it. The build
now leaves picocli and Bouncy Castle as they are. The cost, in medians of 7 alternating runs at a load average of 47, with
the two changes not measured separately:

| Command | Rewritten: wall, CPU (ms) | Unchanged: wall, CPU (ms) |
|---|---|---|
| `health` on a missing home | 302, 478 | 497, 781 |
| `cluster init` with 10 servers | 600, 979 | 744, 1,181 |

## The boot class path

The boot loader checks neither signatures nor bytecode, so the shell launcher passes the two unchanged jars with
`-Xbootclasspath/a`. `status` on a missing home, in three alternating means of 5 runs on a loaded machine, took 290, 290 and 343 ms with
rewritten jars, 536, 536 and 503 ms on the class path, and 324, 301 and 307 ms on the boot class path. `flette.cmd` still uses the class path.
