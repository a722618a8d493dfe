# Recovery and repair

## Problem

A commit lives on 10 of N servers. A device claims to be up to date after a barrier on N-9 feeds, which
leaves no slack: the one holder among them must not have forgotten the commit. Servers must also complete
half-sent commits and restore 10 shares, at a cost proportional to the changes.

## Anti-entropy

Only the chosen option was built; the others were rejected by argument.

| Option | Verdict |
|---|---|
| Exchange dot sets | A server holds about a third of each replica's commits, so its set is as large as the history. |
| Put every commit on every server | Dot sets become small, but a device gets N announcements per commit instead of 10. |
| Merkle trees per pair of servers | Each pair shares a different subset, so a commit updates 9 trees, and substitution changes the subsets. |
| Push from a cursor per peer | The cursor is on the sender's disk and is wrong once the receiver is rolled back. |
| Pull from a cursor per peer | Chosen. The cursor rolls back together with the data that it describes. |

The opposite rollback needs its own defense: a restored peer assigns its sequence numbers again. A random
epoch per run would force a full read after each restart, or need a table of epochs. The cursor holds a
running digest of the log instead, which survives restarts and index rebuilds. Without the digest check,
the rollback test fails.

The first plan was a long poll. A pending request makes the RPC layer send heartbeats every 2 s instead
of every 10 s, so peers send a one-shot notification instead. A test checks that 12 idle servers make no
disk operation in 100 simulated seconds.

## When recovery ends

"N-9 peers that are not recovering" is sound and deadlocks when all servers restart. "N-9 peers in any
state" is live and unsound: the one holder among them may have been rolled back too, while the other 8
are merely slow. The rule therefore accepts recovering peers only once every reachable peer has been
read. A miss then needs all 10 holders to be lost or cut off.

A new grid has no intact peer. "Every peer is empty" is also what 7 wiped servers of 10 see while the
other 3 are down, so a new grid needs more empty servers than the fault budget of 7.

Reading only the commits that list the server is not enough. A writer can use a substitute after it has
signed the commit, and no peer knows that. Recovery therefore reads unfiltered. With the filter, the
wiped-substitute test fails. The price is that a wiped server stores the recent commits of the whole grid.

One gap remains, stated in `docs/repair.md`: a rollback to a snapshot taken after the cursors passed a
commit and before the server became its substitute. Closing it needs peers to track which listed holders
still lack a commit. It can end a barrier early and loses no data.

A recovering server accepts writes. Refusing them would stop all saves in a grid with 10 reachable servers
of 30 after one restart, and an fsynced write is as durable there as anywhere.

## Catching up from checkpoints

A wiped server imported every retained commit before it answered a barrier: over an hour for 12 million, by extrapolation.
A barrier accepts a checkpoint in place of its commits, so recovery needs only the commits beyond one.

| Option | Verdict |
|---|---|
| Filter the log by the checkpoints | Not built. Each peer would still scan its whole log. |
| Move the cursor to the oldest uncovered commit | Not built. One idle folder holds it back by days. |
| List the commit table in key order, and seek past each covered interval | Chosen. It costs one seek per retained replica. |

The rescan cursor then reads the skipped entries, filtered. A flag in the cursor's row survives restarts, and makes searches of the
history partial until then. Only a checkpoint whose pages 3 peers have counts, since a revoked writer's is dropped below that.

One wiped server of 12 processes with 78,915 commits, on tmpfs, at a load average of 35 to 62 on 32 cores. Times include the
JVM's start. The first and last rows alternated.

| | Until it answers barriers (s) | Its CPU (s) | Commits by then |
|---|---|---|---|
| Before | 31.9, 32.2, 28.1 | 100, 97, 90 | 78,915 |
| Each commit from one peer | 33.0, 22.8, 24.0 | 48, 40, 43 | 78,915 |
| That, and skipping | 4.8, 4.9, 4.9 | 15, 14, 16 | 3,053 to 3,615 |

In the last run the history and all shares were back after 74 s, and `grid verify` was clean.

The time still grows with the uncovered commits, at 2,400 to 3,500 a second. The checkpoint policy allows 250,000 at 2 million
files if every folder is just short of its threshold, which would take 70 to 105 s. Omitting the commits that 10 peers list would
save two thirds of that, and needs a merge of the peers' listings.

## Substitutes and trimming

The order of substitutes is seeded by the listed holders, not by the segment ID. Otherwise 100 saves of one
large file would copy its shared chunks to 100 different choices of substitute.

"Trim when 10 others confirm" is unsafe by itself: among 11 holders, two can count each other and both
trim. Only servers earlier in the segment's order count, which rules out the cycle.

The first trimmer repeated its pass while any substitute pin existed. With a server gone for good, that
read all those commits every two minutes for ever. It now repeats only while a surplus copy is unconfirmed.

## Results

| Run | Result |
|---|---|
| Simulator, 30 servers: wipe 7, wait, wipe 7 others | Every share equals the writer's encoding. |
| Simulator, 13 servers, 300 seeds of 12 crashes, power losses, lost indexes, rollbacks and wipes | Every seed ends with 10 consistent shares of each segment. |
| 14 processes on one loaded machine, 98 segments, 35.3 MiB per holder: wipe 7 holders, then 7 servers including the other 3 holders | The first `grid verify` after each restart was clean, 2.6 s and 3.3 s after the servers were ready. One run. |
| The same cluster with `repair_after` 10 s: kill 3 holders | `verify` reported 7 shares at once, and 10 after a further 10 s. |

## Many small segments

`bin/bench c2` rebuilt 149 MB in 19.8 s, of which the rate limit explains 8.9 s. A working day writes mostly segments of one
save, and each cost 9 probes, 4 reads and a sync, 16 at a time in lock step. A large segment went one transfer at a time.
`RepairBatch` now joins the ranges of up to 256 segments with the same holders, and keeps 16 transfers in flight.

One wiped server of 12 with 4,240 such segments (12 MB of shares), on tmpfs, at a load average of 51 to 60, two runs each:

| | Until recovered (s) | From there until repaired (s) | CPU (s) |
|---|---|---|---|
| One task per segment | 10.0, 10.8 | 20.6, 23.9 | 21.8, 24.0 |
| Joined | 9.2, 9.6 | 8.2, 10.2 | 16.1, 18.0 |

A profile of the second form had 24% of its samples in verifying the copied commits, and 20% in the orphan collector, which
nobody had suspected. It looked for its first key from the start of the table, past every key that it had removed and that
the store still buffered. `PackQueue` resumes at the last key found.

## What the status shows during repair

After `remove-server --force`, the removed server is in no list, and its substitutes have no task until their rescan reaches
its segments. The status then claimed 10 shares. A rescan now counts as a pending repair.

The bound falls by one for each repairing server, so it is 0 while 29 servers replace one. That is true and alarming. A tight
bound would need each server to tell its own lost shares from those that it takes over. The command and the page explain the
figure instead.

Repair at the scale of millions of segments has not been measured.
