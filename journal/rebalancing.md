# Weighted placement and rebalancing

## Problem

Placement ignored disk sizes, and nothing moved. In `bin/bench aged g7` on `ccf68664`, with 12 disks of 64 to 256 MiB, the three small
ones filled while the large ones were at a third. That left 9 writable servers, and saves stopped for good. A commit signs its 10
holders and every rule of repair started from that list, so a listed holder could never give anything up.

## Weights

The first 10 of a weighted rendezvous order are not proportional to the weights: the inclusion probability is about `1 - exp(-wt)`,
which saturates. Pareto sampling ranks by `odds(u) / odds(p)` instead, where `p` is the desired probability, capped at 1. For 30 servers
of 1 to 4 units, each is within 5% of its part over 20,000 groups (`PlacementTest`), and equal weights give the old order.

The weight is the capacity, not the free space. Free space would need fresh figures on every device, and would fight the moves. Servers
measure it themselves, since a figure in the membership would need the administrator's key after every change of a disk.

## Who decides where a share belongs

Only the last option was built. The others were rejected by argument.

| Option | Verdict |
|---|---|
| A function of the listed holders and the capacities | Needs no state, but cannot tell a placement made before a change from one made after it, so it moves both. Views of the capacities differ too, and trimming needs one order. |
| Devices publish the versions again | Needs keys and online devices, and breaks I10. |
| One server plans all moves | A coordinator. |
| One register per holder set, last writer wins | With 10 donors that each move a tenth of their sets, about a quarter of the moves collide and are copied for nothing. |
| One register per slot, changed by its holder at a recipient's request | Chosen. Concurrent moves merge, and both parties know their own level. |

A move only changes the assignment. Repair and trimming, which were already tested under faults, do the rest.

**Safety.** Trimming counted only servers that precede the releaser in one fixed order. The order now depends on the assignment, so a
peer confirms only under an equal one, and the releaser checks that its own has not changed since it asked. Assignments are only in the index:
if every server loses one, the recipients are ordinary substitutes and the shares return.

**Barriers.** A barrier asks its feeds at different times, so it could miss a commit that moved between two answers. The donor therefore
keeps the commit, as a trimmed substitute does. `grid verify` has the same race, and now repeats a check that finds too few shares.

**Finding the commits.** A peer filters its log with its own assignments, so a recipient cannot know what was omitted. Each assignment in
a peer's log queues a listing of that set on that peer, from the index by holder set.

## What failed

| Symptom | Cause | Fix |
|---|---|---|
| 9 shares, in every test with a truncated log | The pass that pins only the gained sets numbered only their parts. Peers confirm a part by its number, so the recipient confirmed another one. | Skipped parts keep their numbers. |
| 9 holders at one site, and 3 substitutes outside it | Each donor counted 7 or fewer, concurrently. | Three fixed slots never enter a site. |
| The benchmark never saw the moves end | Its saves grew the disks by several points a minute, which kept causing small moves. | It waits for the status. |

Two more were found by reading. Groups were released part by part, so a version that spans parts had only 9 complete holders meanwhile.
And a rename or an edit prefers its predecessor's holders, so it would have copied the whole file back to the donor.

## The unit is coarse

Ten servers have one holder set per folder, which cannot be divided among new servers. A server sees only pack ranges. Dividing by pack
keeps 10 shares of each byte, but spreads a file over more than 10 servers, which breaks I4. A finer unit needs a bucket number in each
commit, record and reference group, which was not built.

## Results

`bin/bench aged g7 --servers 18 --added-servers 6 --folders 4 --disk-mib 128`, one run, all 26 processes on 3 cores of a busy machine,
with 14 saves a second. Levels are the file systems' own, so they include the index and garbage.

| | Result |
|---|---|
| Levels after the import; after 43 MB of moves | 27-42%; 38-42% |
| After adding 6 servers | 34-42%, after 132 s |
| Moved; necessary at the time of the addition | 618 MB; 613 MB |
| Save p50 before; during the moves | 43 ms; 112 ms |
| Save p99 | 1.7 s; 2.7 s |

The cores were saturated, so the latencies neither show nor refute that the key number at most doubles. A later test found that a
recipient learned of its sources' saves only from their first answers, and so began each move at full speed. Its poll now carries that flag.
The run above is from before that.

| Check | Result |
|---|---|
| `RebalanceFaultTest`, seeds 10-69: crashes, power losses, lost indexes, wipes, rollbacks, partitions, full disks and collection | No live segment ever had fewer than 10 shares for another reason than a fault. Seed 24 ended with an orphan as an 11th, because the test's wake-up reached no server. |
| `bin/simulate --seeds 100 --rebalancing` | 2,601 releases checked. Seed 98 was the oracle's error: it took an injected read error for a release. Seed 32 failed I10 on a device ("publishes the content without a user's action"), and is not traced; later changes reshuffled it. |
| `bin/check-plan rebalancing`, one run | 41 moves of 82 MB beside 36 faults. One report of P4: a file was shown under its directory's former name in one scan after a sync. It is not traced. All other checks passed. |

The simulator's share oracle runs only with the default retention, because it cannot tell which ranges have expired. The fault test
covers collection, since it writes the checkpoints itself.
