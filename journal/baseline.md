# Baseline

The first commit on which the whole job works is `6438bf0d5c002fffa0ffc513a68e0522c75ac804`, "Add 'device run' and a
start-up cache". Before it no command started a device. To time it with the current harness:

    git worktree add /tmp/flette-baseline 6438bf0
    bin/bench --seed 1 --runs 3 --flette /tmp/flette-baseline/bin/flette

## Figures

Measured with the harness of `40fefbe` at full scale: 30 servers, a writer and 3 readers. It was a **shared, loaded
machine**: a 32-core AMD EPYC virtual machine with 128 GiB, Linux 7.3 and ext4, on which builds and other clusters ran at
the same time. The load is the one-minute average before and after each run, and includes the run itself. The figures show
magnitudes. A comparison needs new, alternating runs of both commits. Every run in the tables passed verification.

| S1, seed | Save p99 | Save p50 | Samples | p99 on the importing device | p99 in the other folder | Import | Load |
|---|---|---|---|---|---|---|---|
| 1 | 17.9 s | 2.19 s | 1,807 | 19.3 s | 5.6 s | 26.3 s | 33-49 |
| 2 | 19.9 s | 1.92 s | 2,009 | 21.4 s | 8.2 s | 27.7 s | 52-61 |
| 3 | 32.8 s | 3.35 s | 2,809 | 34.7 s | 10.0 s | 40.6 s | 59-132 |

| S2, seed | Save p99 | Save p50 | Samples | CPU of writer, readers, servers | Load |
|---|---|---|---|---|---|
| 1 | 77.7 ms | 28.4 ms | 500 | 10.6 s, 25.5 s, 113 s | 41-39 |

S2 has one run, not three. Seed 2 was stopped during its untimed import at a load of 184, after 7,602 of 133,000 files in
about 110 s; all six of the writer's bulk batches were inside `LinuxSync.syncPaths`. Seed 3 was not started.

| S3, seed | Import | Disk roofline | Ratio | CPU of writer, readers, servers | Load |
|---|---|---|---|---|---|
| 1 | 12.5 s | 3.51 s | 3.6 | 22.8 s, 79.5 s, 44.4 s | 39-49 |
| 2 | 19.6 s | 3.86 s | 5.1 | 22.2 s, 76.4 s, 51.1 s | 39-50 |
| 3 | 15.0 s | 3.24 s | 4.6 | 21.1 s, 76.4 s, 44.7 s | 50-49 |

## Where the time goes

From the CPU time of each thread in `/proc`, sampled every 5 s during S3 (seeds 2 and 3) and S1 (seed 2).

- **S1 is queueing.** Its p99 is 70 to 80% of the import's duration, so the slowest saves wait behind the import instead
  of overtaking it. The folder without the import suffers too, so part of the queue is shared by the whole device.
- **The JIT compilers are the largest consumer**, with roughly 30 to 60% of the CPU time of each kind of node. Every run
  starts new JVMs, and each of the 30 servers compiles the same code.
- **Collection pauses** take up to 1.5 s in 5 s on the writer and up to 1 s in 5 s on each reader. The serial collector
  stops saves as well.
- **Readers finish last.** The writer's bulk threads are done after about 10 s, and the readers' run for up to twice as long.
- No event loop is saturated: each uses at most about a third of a core.

## Decisions in the harness

- S1 copies the tree file by file, as a user would, which also produces the watch events of a real import. S3 renames a
  finished tree, because its roofline does not include the writer's copy.
- S1 saves at the peak rate of 70/s. At 14/s, 1,000 samples would need over a minute of imports.
- Arrivals are polled. Watch events would need a second mechanism for overflows, which are likely during an import.
- The link proxy is reached through a per-process hosts file. Server addresses are signed and gossiped, so one device
  cannot be given different ones.
- The first version deleted a run's data on one thread. After S2 that took over two minutes on this disk, which is mounted
  with `discard`, so files are now deleted in parallel.
