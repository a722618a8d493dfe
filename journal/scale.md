# 130 devices, and the way to 1,000

## Problem

S8 asks whether a save during an import takes at most twice as long with 130 devices as with 10.
[benchmark-runs.md](benchmark-runs.md#130-devices-s8) has the method and the result.

## The harness

| Decision | Alternative | Why |
|---|---|---|
| Hosts share a plan and a start time | A controller that sends commands | No service accepts commands, and each host can compute every expected byte. |
| Each host measures its clock offset 4 times a second | Wall clocks | They differed by 30 to 85 ms, and a save takes about 30. |
| Rounds continue on the same files | A new cluster per run | The first sync takes 3.5 minutes. |
| The 10-device cluster is the same one with 120 devices stopped | A second cluster | The same machines, files and saves. |

One series was lost to the harness. Hosts exchanged times relative to their round's start, and a host that had moved on took its
offset from a reference that was still in the previous round. They now exchange absolute times. Verification also took up to 90 s
on hosts whose page cache had been evicted, so it overlapped a round that was scheduled in advance and reported that round's saves
as differences. Start a round only when all hosts have finished the last.

On one machine the figures measure its CPU. With 31 devices and 30 servers on 16 shared cores, at load averages of 40 to 100,
`--scale 0.003 --rate 10 --phase 9` verified, with a p99 of 34 s against 1.7 s for 10 devices.

## What the first runs showed

At `af4b9d4`, one round each:

| Devices | Steady p50, p99 | Import p99, max | With 7 servers killed, p99 |
|---|---|---|---|
| 130 | 47, 129 ms | 1,286, 4,947 ms | 920 ms |
| 10 | 34, 112 ms | 976, 1,369 ms | 2,043 ms |

- **The tail is the import, not the fan-out.** Saves among devices with the importing folder had a p99 of 2,046 ms, and the others
  378 to 500 ms. Of the 60 slowest, 32 were slow only on the importing device, as a reader, many of them repeated saves of one
  file. Its install waited for a bulk capture of the same path. With that fixed (`dd803b8`, among other changes) the maximum was
  1.1 to 1.8 s. The importing device is still the slowest reader of most of the worst saves; it has 2 cores, and the harness writes
  the import on them too.
- **No reconnect storm.** 130 devices opened 7,800 TLS connections and were synced within 2.5 s, so nothing was changed.
- **No checkpoint storm, but late checkpoints.** A device kept waiting for its turn after the checkpoint had been written, so it
  joined the next order minutes late. It now starts that order at once. In the simulator, with 26 devices and a checkpoint due
  every 20 s, the gaps went from 21-46 s to 24 s. The guess that this also caused the duplicates was wrong or incomplete: 2 of 24
  checkpoints were duplicates before, and 2 of 31 after. They are harmless, and were not examined further.
- **Messages per subscriber** were the cost that grew: [subscriptions.md](subscriptions.md).
- **The import takes 29 to 33 s to reach 26 readers, and 19 to 23 s to reach 2 or 3.** The cause of the difference was not measured.

## Two rounds were too few

At `072e0e8`, two rounds gave an import p99 of 845 and 1,066 ms with 130 devices, and 913 and 648 ms with 10. That looked like a
ratio safely under 2. Three rounds at `243a382` gave 0.7, 2.9 and 0.5, because the small cluster alone ranges from 562 to 1,567 ms.
A round has 1,100 to 2,100 saves at 70 per second, so a stall of one device can set its p99. The p50 is steadier, and is about twice as
high with 26 readers as with 2 or 3. The changes between the two commits did not lower this tail, and the reconnect took 3.0 to 3.5 s
instead of 2.3 to 2.5 s. Neither was traced.

At `243a382` the one-machine run above verified again, at a load average of about 30. Its import phase has only 4 saves, so its ratio
of 1.9 means little.

## 1,000 devices

The simulator runs 1,000 devices and 100 servers with production code. It counts messages exactly and no CPU time, so
[capacity.md](../docs/performance.md#1000-devices) combines its counts with the CPU times of the real runs. The servers' 0.13 ms per
further message comes from two points: 107 ms per save at 482 messages, and 70 ms at 194.

The window matters. With 12 s, 130 devices cost 238 messages per save at `243a382`, against 194 before. Barriers and commit lookups
are 40 of them, and match the check for lost commits that each device makes 15 s after it connects. A 60 s window has almost none
of those and gives 211, with checkpoints. The 1,000-device run fails with the harness's default heap of 4 GiB.

Its save p99 is 184 ms, against 9 ms with 130 devices, although nothing fails and computation is free. The busiest file is then
saved about 40 times a second, which is the likely cause; it was not examined.
