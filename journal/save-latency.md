# Save latency during an import

## Problem

In the baseline, the p99 of a save during an import (S1) was 5 to 15 s on a quiet machine and 18 to 33 s on a loaded one.
The target is about 250 ms.

## Method

`FLETTE_JAVA_OPTS=-Dflette.trace=base/ bin/bench s1` logs each save's stages and prints the time between them. Thread CPU
times came from `/proc`, and profiles from JFR. The rows below are **single runs** at `--scale 0.6` on a 32-core machine
with nothing else running. They chose what to try next; `docs/performance.md` has the repeated comparison.

## JVM options

Every stage had a p99 of 0.3 to 4 s, also stages that do no I/O, while no event loop used more than a third of a core.
That points to pauses and to a lack of CPU, not to a queue. Priorities in the event loop came later.

| Devices | Servers | Save p99 | p50 | Import |
|---|---|---|---|---|
| Serial collector | C1 and C2 | 6,333 ms | 1,393 ms | 14.0 s |
| G1, 15 ms goal | C1 and C2 | 3,026 ms | 436 ms | 13.9 s |
| **G1, 15 ms goal** | **C1 only** | 1,236 ms | 166 ms | 8.4 s |
| G1, 256 MiB initial heap, 6 compiler threads | C1 only | 1,340 ms | 207 ms | 10.8 s |
| G1, less inlining | C1 only | 1,966 ms | 212 ms | 11.2 s |
| ZGC, without the start-up cache | C1 only | 3,035 ms | 256 ms | 9.4 s |

- The serial collector stopped each device for over 3 CPU seconds per run. G1's threads took under 1 s.
- Each of the 30 servers spent about 7 s compiling to do 2.5 s of work. With C1 alone it compiles for 1.3 s, and the work
  takes as long as before. Servers run no cipher in Java, so they do not need C2's AES intrinsics. The cost is slower
  repair arithmetic and signature checks on a server that has run for long; that was not measured.
- All rows used a start-up cache trained on 6,000 files instead of 200. Its effect was not measured by itself.

## A close that is still open

With those options, the capture stage had a p99 of 1,014 ms. A file could still count as open for writing just after its
close event, no second event followed, and the poll interval was 1 s. Polling from 2 ms upwards gave 76 ms for that stage
and 879 ms for the save.

## A quadratic seal

The stage trace of a plain import showed all content stored after 4.3 s and the last segment sealed after 9.7 s. Sealing
512 records took 50 ms, nearly all in `distinct()` over uploads, whose hash code covers each of their files. It was 60% of
the writer's event loop samples. Comparing by identity halved the loop's samples, from 378 to 192.

## Lanes

These came from reading the code and the worst cases. Only the second was [measured by itself](single-changes.md):

- A reader's own installs raise watch events, which counted as saves. They are now bulk.
- Small bulk segments looked like saves to readers. Bulk changes now accumulate for 100 ms before they are sealed.
- A file is checked again shortly after a save, in the bulk lane. A second save in that time joined the check and waited
  behind the import. It now moves the change to the interactive lane.

## Tried and not adopted

| Option | Result |
|---|---|
| C2 only for cipher, hash and coding classes, by compiler directives | S1 p99 440 against 879 ms, but S3 15.4 against 11.8 s. Worth repeating now that sealing is linear. |
| Always `syncfs` for large batches | S3 8.5 s in one run. The comparison run was disturbed by other tenants of the host, and `sync-method.md` shows the cost to saves. |

## Messages cost more than work

A profile of the servers was flat, with no method above 5%. Parsing a commit took about 100 µs and sending a small frame
about 250 µs, many times their cost in a hot loop, while a signature check ran near full speed. Thirty processes that each
wake a few hundred times a second run with cold caches. The remedy is fewer messages and fewer threads, not faster code.

The table is for `bin/bench s2e --rate 70 --scale 2`, one run each on a loaded machine.

| Variant | Servers' CPU | Devices' CPU |
|---|---|---|
| Four I/O threads | 98 s | 81 s |
| Transparent huge pages | 97 s | 82 s |
| The same with one I/O thread (chosen, without huge pages) | 77 s | 70 s |

The guess that TLB misses were the cost was wrong. Anti-entropy sent 3 messages per second for each of 870 pairs of
servers, although it only matters after a writer has failed. It now runs every 10 s under load.
[subscriptions.md](subscriptions.md) has the reduction of announcements.

## Queues in front of a save

Each of these was found in the stage traces of the slowest saves.

| Symptom | Cause | Change |
|---|---|---|
| Every stage took tens of milliseconds | A save passes the loop about 30 times, behind all queued bulk tasks of up to 1,024 files each | Results of bulk work wait in a second queue, and long loops run in slices of 64 |
| Sealing had a p99 of 5.3 s | Small saves were grouped by a placement that changed whenever a server was briefly slow, and each segment took one group | Their content travels with Prepare, so they fit in any segment |
| Saves on the importing device waited for a bulk segment | One segment in flight per folder | One per lane, on separate replicas. The cost is a second replica in a run that imports. |
| Merging waited up to 100 ms | A save's context names the import's latest segment | A save waits 5 ms, and is then merged out of order |
| An install waited 0.5-3 s on the importing device | A check of the same path was queued behind the import's uploads | The check after a save keeps its lane, and a waiting install promotes any other |
| One reader stalled for 0.4-1 s | Large segments that were merged out of order, at 30-150 ms each | They wait up to 500 ms for their predecessors |

The last row was caused by the fourth, which at first applied to all new segments. The index store's throttle was the first
suspect for it. No trace confirmed that, but it could park the loop, so it now pauses only bulk tasks.

Inheriting priorities from task to task was rejected: it reorders tasks that the protocol code expects in order. Delaying
a worker's result is always legal, so the second queue needed no change to any caller.

The first four rows and the anti-entropy interval together took S1 from a p99 of 2.0 s to 0.73 s, in one run each on a
loaded machine. [single-changes.md](single-changes.md) times them one by one.

## Collector and thread priorities

`bin/bench s1` without its final verification, at ec21025, alternating on an idle 32-core virtual machine whose host was
busier in the early runs. Each cell lists three runs in order.

| Options | Save p99 | p50 | Collector pauses per device and run |
|---|---|---|---|
| **G1** | 707, 433, 361 ms | 233, 141, 115 ms | 1.0-2.1 s, the longest 30-51 ms |
| G1; bulk and compiler threads at nice 7 | 462, 459, 270 ms | 167, 135, 103 ms | 1.1-1.8 s |
| Shenandoah; the same priorities | 434, 363, 379 ms | 147, 101, 90 ms | 0.03-0.12 s |

The drift between runs exceeds the differences, so the options stay. Shenandoah removes the pauses and lowers the median,
but the p99 is set elsewhere, and its idle footprint was not measured. Commit 08c31d3 has the thread priorities; on Linux
they also need `-XX:ThreadPriorityPolicy=1`. A larger initial heap and larger regions halved G1's pauses in one run.

## A slow uplink

`bin/bench s1 --link 20mbit,40ms --servers 10 --readers 1 --rate 14 --scale 0.05` had a p99 of 1.4 to 4.1 s. The trace showed
two causes:

- Prepare took 150 ms and the commit 100 ms at the median, against 40 and 20 ms of propagation. Ten bulk connections kept
  the link's buffer full, and each round trip of a save waited in it.
- Sealing had a p99 of 1.75 s. The import's first 48 files counted as saves and travelled inside one Prepare, at half of the
  link's rate, while the folder's next segment waited.

| Option | Outcome |
|---|---|
| Pause bulk writes while a save is in flight | Not built. The bytes in front of the save are already in the kernel and the router. |
| Let only two bulk connections send at a time | Not built. It helps on a fair queue, such as the benchmark's proxy, but one connection fills a FIFO buffer. |
| Send shares in slices, within a window that keeps a ping 30 ms above its minimum (`CongestionWindow`) | Chosen |

The window applies only to servers that are at least 10 ms away. On loopback a late ping means a busy processor, and the window
would throttle an import for nothing. A batch of saves above 96 KiB also uses the window, ahead of bulk slices, instead of
Prepare. Separately, new files beyond 2 MiB in a burst are now bulk. The benchmark's first 48 files have only 0.4 MB, so no row
shows that rule; with 1 MiB files they would take 67 s of the link.

The first version lost throughput twice:

| Variant | `s4` on the link, 10 MiB, one run each | Simulated 100 Mbit/s link, 6 of 10 servers answer 100 ms late |
|---|---|---|
| No window | 14.5 s | |
| Window | 15.3 s | |
| Also paced: slices that start together end together on a fair link, which then idles | 14.7 s | 12% of the link |
| Also the minimum of the last 4 delays | | 85% of the link |

The `s1` command above, with seeds 1 to 3. Both versions ran at the same time on 14 cores, at load averages of 21 to 42:

| | Save p99, ms | p50, ms | Import, s |
|---|---|---|---|
| a3bad24 | 2,918, 1,215, 1,339 | 321, 283, 326 | 35.4, 32.1, 33.2 |
| The first window by itself, seed 1, at a load average of 64 | 408 | 141 | 42.2 |
| With all changes on this page | 442, 359, 816 | 135, 118, 137 | 35.5, 33.4, 34.2 |

On saturated cores, and before the minimum filter, the p99 was 1.4, 1.6, 1.9 s against 4.1, 3.0, 2.4 s, and the import took 47 to
51 s against 32 to 34 s. That led to the filter. The remaining tail was not traced; a save of 300 kB alone takes 400 ms of this link.

The costs: more requests, which took the writer from 0.9 to 3.5 CPU seconds and the servers from 3.1 to 7.7 in that `s4` run,
and one index row per slice. A server chooses its volume by request size, so small slices share the fsyncs of saves. The minimum
round-trip time is kept per connection, so a route that gets 30 ms longer holds the window at 128 KiB until a reconnect. Downloads
have no such window.

[transfer-scheduler.md](transfer-scheduler.md) has the successor of this window.

### Review of the busy-server test

`busyServersDoNotShrinkTheWindow` failed twice before its first commit, and its workload and bound were then changed. Those versions
were not kept, so a reviewer ran the same model with other workloads. **Verdict: the system falls short, and the committed test proves
less than its name.** Its bound is the real target, and it fails without the filter. But its workload (row 3) puts a fast server among any 4
consecutive slices, which is what the filter needs, and passes with no margin.

Percent of a 100 Mbit/s link with a 40 ms round trip, when the busy servers of 10 answer pings 100 ms late (in brackets: 250 ms):

| Busy servers | No filter | Minimum of 4 (kept) | Minimum of 10 |
|---|---|---|---|
| 0, 1, 2 | 78 (60) | 96 (97) | 98 (97) |
| 1, 3, 5, 7, 9 | 42 (8) | 95 (69) | 96 (86) |
| 1, 2, 4, 5, 7, 8 | 12 (7) | 85 (38) | 98 (56) |
| 0 to 6 | 11 (6) | 68 (45) | 91 (42) |

At 1 Gbit/s the last row reaches 18%. A minimum of 10 was not adopted: at 1 Gbit/s it lowers row 3 from 95% to 16%, and its cost in
save latency was not measured. So the target is missed when about half of the holders or more are late. That costs only time. The model has no
substitution of late servers. Untried: a base delay per server, and keeping the window while slices have timed out.

## Where an idle save's time goes

Medians of `s2e` with 12 servers at a3bad24, three runs on a 32-core machine that ran four such clusters at once:

| Stage | ms | Fsyncs in sequence |
|---|---|---|
| Detect, capture, encode, seal | 2.7-3.4 | 2 |
| Prepare | 9.5-11.9 | 1, the slowest of 10 |
| Sign and persist the commit | 1.4-1.5 | 1 |
| Announce, verify, decode, merge | 6.1-6.8 | |
| Plan and stage | 1.6-3.0 | |
| Sync the staged file, its directory and the intent | 3.0-3.5 | 3 |

The roofline is about 5 ms: four fsyncs that cannot overlap at 0.9 ms each, four loopback messages, and one signature with two
checks in sequence. The rest is CPU time with cold caches. A server spends 5 ms per save, in a flat profile: index scans 9%,
SHA-256 4%, the signature 3%. So the guess that signatures matter was wrong.

### Compile thresholds

At 14 saves per second, a server of 30 needs 40 s for the 200 calls after which the JVM compiles a method. In one trace, 32 of the
40 slowest steps were in the first 2 s. In the same runs as above:

| Options | p50, ms | p98, ms | Servers' CPU, s |
|---|---|---|---|
| Default | 36.1, 32.0, 30.4 | 117, 104, 121 | 23.1, 22.0, 21.4 |
| Compile after 8 calls | 32.1, 28.0, 27.2 | 80, 66, 71 | 16.5, 16.0, 15.0 |
| `AOTCompileEagerly` | 33.0, 29.9, 30.0 | 91, 81, 58 | 17.9, 16.8, 16.4 |
| Both | 30.2, 29.5, 28.5 | 104, 70, 67 | 15.8, 16.1, 15.3 |
| After 8 calls, devices without C2 | 29.8, 27.5, 26.3 | 81, 63, 66 | 16.3, 15.9, 15.5 |
| After 8 calls, huge pages | 28.9, 28.8, 27.5 | 132, 103, 71 | 15.3, 15.7, 15.1 |

Servers now use both (`bin/lib/server.options`), and devices neither. With `s1 --servers 10 --readers 1 --scale 0.2` on tmpfs and
14 cores of a loaded machine, alternating:

| Servers | Devices | Save p99, ms |
|---|---|---|
| Default | Default | 295, 220, 219 |
| After 8 calls | After 8 calls | 207, 244, 242 |
| Both | After 8 calls | 242, 143, 202 |
| **Both** | **Default** | 135, 163, 147 |

The lower thresholds, together with the warm-up below, also added 0.08 to 0.18 s to a device's restart.

On the idle machine, alternating `s1 --scale 0.5` with 30 servers and seeds 101 to 103, the servers' options by themselves took the
p99 from 315, 233, 295 ms to 214, 211, 249 ms, and the p50 from 94, 87, 88 ms to 86, 78, 74 ms. The stages with an fsync now have
three quarters of the sum of the stage medians, on a disk that all 34 nodes share.

The cost, in one run each: a server's start takes 3.0 instead of 1.5 CPU seconds and 5 MiB more, and `cluster up` with 15 nodes on
2 cores takes 21 instead of 16 s.

### Overlapping fsyncs and fewer thread switches

These are stage medians of `s2e --servers 10 --readers 1 --rate 6 --scale 0.3`. The variants ran at the same time on 14 cores of a
machine at load averages of 47 to 75, three times. The noise in the totals exceeded each gain.

| Change | Stage | Before, ms | After, ms |
|---|---|---|---|
| The source's sync overlaps Prepare, and the signature waits for it | Stored | 2.6, 1.7, 1.0 | 1.2, 0.9, 0.8 |
| The staged file and its directory are synced in parallel | Journaled | 8.0, 5.3, 3.4 | 6.2, 4.5, 2.5 |
| Six computations of up to 32 KiB run on the loop | Stored, prepared, merged and staged | 28.4, 19.7, 17.2 | 28.9, 16.7, 15.1 |

| Not adopted | Result |
|---|---|
| Sync the intent together with the staged file | Unsafe. Recovery reads a missing or different staged file as a completed swap. |
| All interactive work on the loop, as an upper bound, on tmpfs | p50 13.3 against 16.9 ms in one run: about 0.2 ms per hand-off. Disk calls must not block the loop. |
| The loop spins for 0.4 ms before it parks | p50 18.0 against 16.9 ms in one run |
| Warm up signatures and frames at start | The first 20 saves had a p50 of 71, 44, 60 ms against 54, 36, 33 ms. Its runs overlapped the others' start, but showed no gain. |

The faster reader exposed a race: a `resolve` during the check that follows a save failed with "changed". It is now retried.

## Saves during compaction

`bin/bench s1g --servers 10 --readers 1 --scale 0.5 --seed 1` had a p99 of 356 ms and a p50 of 27 ms while 607 MB of volumes were
compacted in 7.7 s. That is one run on 14 cores and a shared disk, at a load average of 30. A run at `--scale 0.2` on saturated
cores had 1,600 and 875 ms.

## What is left

- S2's median of 12.5 ms would need far less code per save on the servers, or one round instead of two.
- A second save waits for the folder's Prepare in flight, which waits for the slowest of 10 servers.
