# Catching up

## Problem

A new, far-behind or rebuilding device missed P5: 99 s with 250,000 files on 2 cores. Three waits were in proportion to the
backlog. The device subscribed only after it had merged a checkpoint. A feed got no credit while 512 of its commits were
unmerged, which also stopped new ones. And a rebuilding device installed nothing before the end of the log. Separately, a
return after 560,000 changes was listed after 85 s, and left 364-417 index bytes per file.

## New commits overtake the backlog

| Option | Verdict |
|---|---|
| Subscribe at once and merge everything as it comes | A segment that precedes its context leaves pending dots, so each of its rows is written twice. |
| Subscribe at once and hold the backlog on the device | It uses the feed's credit, so new commits stop again. |
| A second subscription for new commits | Twice the feed state on every server. |
| A flag in the credit that pauses only the backlog | Chosen. |

An edit of a version that ran ahead needed no new rule. The pending dots of its path are the unmerged part of that version's
context, and sealing already adds them to the record.

A rebuild is harder, because the replay passes through versions that the working copy dropped long ago. A version is safe if
it was written after the subscription. "Announced after the subscription" was the first guess and is wrong: a wiped server
announces old commits as it copies them. Servers therefore mark the commits that come straight from a device. A new record
from a stale writer can also leave an old sibling live, so the installer is shown only the new versions of a path.

## A timer that took silence for the end of the log

Without a barrier, installs started when a 10 s timer found the inbox empty. The checker showed deleted files returning for
3-6 s on rebuilding devices, and one staying for good. The inbox is also empty between a checkpoint and the backlog, and after
a failed download. The first version of the change above kept that timer. It now asks the reachable feeds for a barrier. Such a
view can still lack a delete, so it shows only versions that are newer than the log of shown versions
([lost-index.md](lost-index.md)).

## A rebuild on 2 cores

250,000 files of 64 bytes, 12 servers, tmpfs. The device is bound to 2 cores, and another saves one file per second. Each row
is one run and includes the rows above it. The machine's load average was 34-96, so differences under 20% mean nothing.

| Version | Checkpoint applied in | Listed | Synced | A save during the rebuild |
|---|---|---|---|---|
| Before, on 2 busier cores | 17.7 s | 38.7 s | 40.1 s | Waits for the end, up to 37 s |
| New commits overtake | 15.1 s, 17.9 s | 32.3 s | 34.6 s, 32.5 s | 0.1-1.3 s |
| No second lookup per row; copy names only where a copy exists | 14.4 s, 14.5 s | 34.0 s, 26.7 s | 36.9 s, 34.9 s | The same |
| Hashing waits for the merge; rows without protobuf | 6.2 s | 18.6 s | 33.2 s | |

The third row removed 60% of the merge's samples and gained almost nothing, because the merge shared two cores with the
hashing. The order of the work mattered, not its amount. The total stays near 60 CPU seconds: 16-18 for the C2 compiler, 12
for hashing, 6 for collection and 13-16 for the event loop. The row codec cut the loop's samples in row conversion from 448
to 138. Saves from the 3-4 s before the subscription still took 31 s in the last row, because the log after the checkpoint
competed with the hashing. The hashing now waits for that too; this was not timed again.

## A long replay

3 folders of 133,000 files, 560,000 changes that are read mostly from the log, 12 servers, 16 cores, tmpfs; one run each.

| Version | Listed | On disk |
|---|---|---|
| Installs start with the first segment | 36.4 s | 76.2 s |
| They wait until the merge has stalled for 0.5 s | 38.0 s | Over 75 s |
| They wait until the folder's backlog is merged | 40.3 s; the other two folders after 19 and 24 s | 71.8 s |
| They wait for the merges of all folders | 33.1 s | 70.1 s |

The merge is 10 s of the loop's 55 s, and installs are most of the rest. The first two attempts failed for the same reason:
any install that starts early, also in another folder, takes the loop and the bulk workers from the remaining merges. The last
gained far less than the expected half, and is within this machine's noise. Its profile has 15 s of merging, of which 6.5 s
release pending dots: many segments are merged before their predecessors, although one replica wrote them all.
`CausalDelivery` ended the wait of all segments once the oldest had waited 5 s, also where the predecessor was still loading.
Now only the overdue ones stop waiting. A test shows the order; the replay was not timed again.

After a checkpoint, a sweep installs in path order, so 5 deletes once waited 53 s behind 100,000 imported files. Changes from
segments of at most 32 records now go first. A checkpoint has no segments, but their versions share a replica and a time.

## Index size

A row holds two versions until its file is installed, and SQLite never joins the pages that this splits. A second table for
the old version would not have covered rows that grow in a rebuild, or freed checkpoint pages. A `VACUUM` after a burst covers
all three. With it and the shorter rows, the run above ends at 189 bytes per file, plus 31-43 for the log of shown versions.

## Writing a checkpoint does not pause saves

133,000 files, a save every 40 ms, tmpfs, one run with 3 checkpoints of 1.3-1.8 s each:

| Saves | Count | p50 | p99 | Maximum |
|---|---|---|---|---|
| During a checkpoint | 102 | 22 ms | 38 ms | 61 ms |
| In the 3 s after it | 221 | 19 ms | 39 ms | 61 ms |
| Otherwise | 1,371 | 20 ms | 28 ms | 40 ms |

## A rebuild after a partition

In the lost-index plan, one device is cut off just after its index is rolled back, and then lacks 100,000 of 300,000 files.
It took up to 101 s. Each row has 1 to 3 runs on virtual machines with 2 cores, and includes the rows above it. The machines
differ by up to a factor of 2, and the first three rows ran with a profiler. The changes within a row were not measured separately.

| Version | Its checkpoint is applied in | What the profile or trace showed |
|---|---|---|
| Before | 52 s | The hashing ran in the interactive lane. After a pause of 10 s, each small directory had a new budget of 48 saves. |
| Older files are always bulk work; current ones are hashed last | 42, 56 s | The failure during the partition had chosen the base checkpoint and released the backlog. Imports were merged without their context. |
| A change of connectivity resets that failure; imports and scans wait for the checkpoint | 6, 33 s | Installs of imports competed with the merge, and each repeated scan cost about 10 s. |
| Those installs wait; only postponed directories are scanned again | 2, 5, 7 s | One save waited 59 s for a sweep, behind an import. Hidden saves now go first. |

The second row was expected to suffice, and gained nothing by itself.

After that, devices with an intact index missed P5 by up to 37 s. A remote version waits while its directory's delete is pending, and
deletes waited for 2 minutes. The removal series was blamed and shortened, to no effect. The waits ended exactly 30 s after a `touch`:
one touch every 20 s prolonged a suspected restore. Unless a tool is evident, that now delays each delete only once.

## Not done

A version that is acknowledged just before the subscription waits for the whole backlog. Reading the log's tail before the
checkpoint would bound that by 1/8 of the folder, at the cost of writing those rows twice.
