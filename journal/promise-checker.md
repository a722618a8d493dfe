# The promise checker

## Problem

The simulator checks the protocol on fake disks and networks. P1-P6 must also hold on a real kernel, with real races
between applications and the daemon. From outside, the hard part is to know what an edit had seen, since the daemon can
swap a file between any read and the write after it.

## What an edit had seen

| Option | Outcome |
|---|---|
| Read, then rename over the file | Not built. Any version could have been installed in between, so every loss on a busy path would have an excuse. |
| Pause the daemon around each edit | Not built. It removes the races that the run is for. |
| Move the old file away atomically, then read it | Chosen. It is exact and keeps every race. The cost: a plain rename over a file is exercised only as an exchange. |

With exact displacements the oracle needs no causality model: a version is live until an operation displaces it. Ancestry
is used only to find a transient conflict between a version and an indirect descendant.

## When a device must be right

A check of the final trees sees only the last few versions of each path. Each device therefore calls `wait --until synced`
about once a second, and every scan after such a wait must reflect all that was acknowledged before it. This found the
first bug below, which no final state shows.

## Partitions

Network namespaces need privileges that a test run may lack. One proxy per server cannot tell its clients apart, because
TLS 1.3 encrypts the client certificate. Giving each JVM its own hosts file does: the one server host name resolves to a
loopback address per node. The proxies follow the plan by the clock, so the same code works across machines.

## Clock jumps and full disks

| Fault | Option | Outcome |
|---|---|---|
| Clock jump | An offset in the daemon's `Clock` | Not built. It needs a test switch in the product, and leaves file times and TLS on the true time. |
| | Set the machine's time | Chosen. The recorder reads the wall clock once and the monotonic clock after that. It needs one machine per clock. |
| Full disk | `RLIMIT_FSIZE` on the daemon | Not built. The error differs, and the free space that servers watch does not change. |
| | Fill the file system | Chosen. A save that fails halfway has no known effect, so the filler is removed during each operation. The daemon thus also meets a disk that fills at arbitrary steps. |

## The final reader

At first 7 servers were killed by hand between two commands. The reader now runs `grid verify` and then refuses its own
connections to 7 servers. That is one command, and stricter: the grid notices no loss, so it repairs nothing for the reader.

## Findings

**A lost index replayed history into the working copy.** The first run (40 s, 4 devices) had 9 violations of P2 and P4:
after a wipe or rollback of the index, deleted and replaced files were back for up to a few scans. The installer followed
the log from its beginning. It now waits for the barrier, or for 10 s and an empty backlog if too few servers answer. The
first regression test, with 300 segments, also passed without the fix. The test now puts the create and the delete on
disjoint servers, and fails without it.

**The checker was wrong about one delete.** In a run with 195 conflict-copy deletes, one deleted version survived. The
copy was just taking over its path, and for a moment the version has both names. Deleting one of two files must not
delete the other, so the product is right. The checker waives that delete only if the deleting device shows the
version under its own name in an extra scan right after the delete.

The first form of this waiver also accepted the scan before, the next periodic scan up to 0.4 s later, and resolutions.
It would have excused a version that disappeared and returned, and a device that installs a version without checking
that its copy still exists. The accepted window is now the recorder's two syncs and one scan.

**A waiver that was removed.** A file that was swapped out while open for writing once came back as `recovered-*`. The
device no longer does that, so the checker no longer accepts it.

**The replay came back.** The fix above had a fallback: install once the inbox is empty at a 10-second tick. Three runs of
one plan (seed 6, 10 index losses, 300,000 files, retention of 1 minute) showed how little one clean run means:

| Commit | P2 | P4 | P5 (longest) | Cause |
|---|---|---|---|---|
| b0c87e9 | 0 | 0 | 1 (87 s) | |
| 7a31a5a | 18 | 33 | 20 (78 s) | A checkpoint took 10,081 ms to apply, so the tick fell between it and the backlog. |
| a9b8767 | 7 | 21 | 28 (110 s) | The tick followed a failed read of a checkpoint. |

Most dead versions were back for 1 to 4 s. In the third run some were still on disk at the next index loss, had expired by
then, and were published again to all devices. An earlier run's one untraced P4 violation had the same form. The simulator
missed it because it lost no index under a short retention, and a local run with 36,000 files missed it because no rebuild
lasted much over 10 s. The fallback now needs a barrier on the reachable feeds.

**P5 while an index is rebuilt.** The device first hashed every file and merged the whole log before it installed
anything, so the delay grew with the folder. A 30-minute run without checkpoints had 46 index losses and 7,142 late
deliveries, the latest after 325 s with 300,000 files and 38,000 segments. Tuning cannot bring 2 million files under 60 s,
so new commits now overtake the rebuild. The checker counts every remaining delay as a violation, and names the cause.

**Small deletes waited behind an import.** A device that returned from a 90 s pause removed 5 files only after 100,000
installs from the same checkpoint, 52.7 s later. That is within P5, but only the report's slowest delivery showed it.

**A full disk stopped the device.** In the first run, all 8 full disks on devices ended the daemon at its next index
commit. No version was lost. The simulator accepts an exit on an I/O error, so it could not show this.

**A delete removed a version that its device never had.** On 927f6ce the seed 6 plan had no replay, but one P4 violation. A
rebuilding device had hashed a file, its user deleted it, and another device resolved a conflict to the same bytes. The
adoption gave the stale row the new version's dot, and the delete removed that version everywhere. Simulator seed 92807 had
found the same bug minutes before, once the simulator lost indexes under every retention. Fixed in 792cdc8.

**Restores fail when a server does.** The new history check found 13 failed restores in three runs on 927f6ce. Ten met a base
checkpoint that was replaced during the search, which is now retried. Three met a closed or silent connection; [history.md](history.md) has
the cause and the fix.

**The checker was wrong about a full disk.** One run reported 9 violations of P2-P4, all in scans of a device whose disk was
full, after a successful wait. A wait reports blocked downloads and does not await them, but the record lacked that report, so
this cause is inferred. The recorder now drops a wait that reports a full disk, and the same plan then had no violation.

**Both waivers for full disks were too wide.** An independent review of ed353f9 and 63e4d5b accepted their reasons, which were
documented behavior, but not their extent. Each row now has a history in `CheckerTest` that the earlier checker accepted.

| The checker accepted | The documents promise | Now |
|---|---|---|
| Any exit of a device on a full disk, also a JVM crash or a defect in the error path | One log line and code 1; since ec1d6a6, no exit | Every exit is a violation |
| A stale file at any path, after a wait that reported one blocked path | Only blocked downloads are not awaited | The record has the blocked paths, and the wait binds all others |
| Such a report at any time, also with free space | Blocked paths are retried | Only until 60 s after a planned full disk |
| A full server as one of the 7 that may be lacking | It serves reads | It counts as reachable |

The second waiver was also in the recorder, so the record could not show how often it applied.

With the narrower waivers, the documented plans ran on separate machines on ec1d6a6 and 9796337. The plans for power loss (80
daemons), full disks and two wipes had no violation. The plan for lost indexes ran without its final reader, and had none in
what remained: its slowest import took 44 and 49 s. One start of the wipe plan failed before its workload, because the
machine's ephemeral ports began at 16384, in the range from which free ports are drawn. `--base-port` avoids that.

**The manual found what the faults did not.** Listing each documented promise with its test left a few without one. Running the
manual's commands on a fresh clone broke two:

| Promise | Failure | Why no test saw it | Fix |
|---|---|---|---|
| `flette reload` applies the configuration | With a bandwidth limit, the node restarted until the command's timeout, because two equal limits compared as different. | No test ran a daemon with a limit. | 53b099f |
| A restored device continues as if it had been offline | After a restore with tar, a deleted file returned and an old version caused a conflict. Tar keeps whole seconds, and the changed times counted as edits. | The simulator's backups kept exact times, and the checker rolls back only the index. | 98e5b09 |

**Not explained.** On a machine with a load average above 100 from other work, one path was installed 52 s late, and a
3,000-file import was not complete elsewhere until two minutes after it was written. Other saves flowed meanwhile. A
stalled bulk sync on the shared disk would explain both, but was not confirmed. Dedicated machines did not show it.

## The documented plans, by commit

Each cell is one run: its violations and its longest time to visibility. [promise-checker.md](../docs/promise-checker.md#plans) has the options.

| Plan | 927f6ce | 8b0fb64 | 243a382 |
|---|---|---|---|
| Long | 8 of 1,553 restores failed; 41 s | | None, with 1,547 restores; 38 s |
| Power loss | None; 36 s | | None; 27 s |
| Lost indexes | See the findings | 4 of P5: 78 and 81 s during a rebuild, 60 and 69 s after a 90 s pause | 2 of P5: 95 and 97 s during a rebuild; 46 s with an intact index |
| Full disks and clock jumps | | None, with exits on a full disk accepted; 22 s | None, and no exit; 12 s |
| Two wipes | None; 15 s | | None; 9 s |

**P5 during a rebuild is not fixed.** The 44 and 49 s on ec1d6a6 and 9796337 suggested that it was. The run on 243a382 was not
repeated. Its late device is d005, which has 150,000 files and lacks two imports. Times are seconds since the start:

| Event on d005 | ec1d6a6 | 9796337 | 243a382 |
|---|---|---|---|
| The pause ends, shortly after a start with a rolled-back index | 394 | 394 | 394 |
| Duration of the checkpoint merge | 42 s | 15 s | 26 s, until 432 |
| Its own import, begun at 420, is written | 438 | 431 | 434 |
| The two missing imports are complete | 436, 438 | 419, 443 | 490, 505 |

The cause is not established. These are the leads:

- `MissingFileSweep` starts only after the barrier, so after the checkpoint and the whole log are merged. In the earlier runs the
  imports were complete at about the end of the merge and of the local import. In this one they completed 58 and 73 s after
  the merge, and probably shared 2 cores with the hashing and the local import.
- The two other devices that merged a checkpoint of that size took 5 s. The hypervisor withheld about 8% of the CPU time that
  d005's machine requested, averaged since its start.
- Five of the 15 servers were down from 425 to 441, and d005 logged two unreadable segments then. Their replicas began
  at about 200, before that checkpoint, so they were probably truncated.
- The commits after 9796337 changed the transfer windows and the syncing of staged files. One run cannot exclude a regression.

## The long plan with real power loss

Question: do the briefly absent versions (U4) and late deliveries (U5) of the earlier long runs still occur with the tree model? On one machine the
plan ran at a load average of 300, which explains any delay, so it needs its 51 machines.

**It failed**, on `f2541bbd` with seed 1: 35,212 operations under 774 faults, of which 69 were power losses. No device finished the healed phase.

| Reports | Cause |
|---|---|
| 11 of 20 devices exited with a `StackOverflowError`, some at every start | `RowTree.getView`, `isShown` and `RowCapture.isDuplicate` called each other. |
| 2 devices ran out of heap, and 5 filled their disks. Acknowledgements took up to 9 minutes (43 of P6), and deliveries up to 20 (7,352 of P5). | [Pending sets were rewritten per gap](bugs/pending-sets-rewritten-per-gap.md), also on devices that never crashed. |
| 673 of INTEGRITY, 1 of P3 and 37 of P4 | [The checker did not know a directory's earlier name](bugs/checker-rejects-earlier-directory-name.md). |
| 11 of P2: a conflict of a version with its descendant | U20. Each was on a device that was catching up, after a colleague had renamed the directory or removed another version, which publishes a KEEP. |
| 5 of P4: a version at neither name | U26. In the two that were traced, a device that was catching up had merged a new file at the path, and a rename of the directory, but not the rename of the old file. |
| 6 of P4 and 1 of P2: a deleted or replaced version returned | A device that was minutes behind had renamed the file or its directory, which [keeps the version](../docs/guarantees.md#limits). The checker's bound does not cover several such renames. One was not traced. |

Question for the next run: does a device still fall behind 19 other writers once those two causes are gone? The collapse needs that many writers with
cores of their own. The simulator charges no time for computation, and one machine is overloaded by the plan itself.

Question for the plans with power loss, lost indexes, and full disks with clock jumps: do they still pass since the tree model, when a machine's cache, disk and
clock really are its own? One machine cannot make file times jump with the clock, and has no 2 idle cores per device. Each gets the machines that its row lists.

### Second run

On `7450191b` with the change of `111b78cb` no daemon crashed, and all devices kept up until all 20 lost power at 1,015 s. Six then stayed 5 to 15 minutes behind, and the run was ended at 1,950 s.
Their machines had lost 4 to 32% of their CPU time to other tenants. Profiles of five event loops showed [three causes](bugs/busy-device-never-catches-up.md).
Question for the third run: do they catch up without those?

| Reports, with the checker of that time | Cause |
|---|---|
| 3,122 of P5 and 25 of P6 | Those devices |
| 1 of P3 | U26 |
| 5 of P2, 4 of P4 | [Documented outcomes](bugs/checker-rejects-earlier-directory-name.md#three-more-documented-outcomes) that the checker lacked |
| 1 of P2 | U29 |
| 1 of P4 | A delete raced with a rename of which only a part was published. The version survived until the renamer's own delete. |
| 10 of P2 | Not traced one by one. 8 are flags on devices that were behind, as in U20, whose fix this build lacked. |

The three smaller plans ran on the same build.

| Plan | Reports |
|---|---|
| Power loss | None |
| Full disks and clock jumps | 1 of P2: U29 |
| Lost indexes | 1 of P2: U20. 1 of P4: U29. 2 of RETENTION: U28. 2 of P5 and 1 of P6, of 67 to 72 s: after a pause of 90 s with three imports to install, and during a rebuild with an import. |

### Third run

On `2d053e98` with the five changes up to `49f7191b`, all 20 devices finished with equal trees, and no daemon crashed. Their machines lost 1 to 33% of their CPU time to other tenants.

| Reports | Cause |
|---|---|
| 185 of P5, up to 158 s, and 27 of P6, up to 212 s | U31. The 99th percentile of all deliveries fell from 49 to 14 s. |
| 2 of P2, 1 of P4 | U29, on devices that were offline or behind |
| 1 of P2, 2 of P4 | A device that was a minute behind renamed a directory, which keeps its versions against a delete. The checker's bound does not cover a name from another device's rename. |
| 1 of P4, and its deliveries among those of P5 | A version that was deleted, and kept by a rename, yielded to a concurrent edit, as documented. The checker does not find that edit under a third directory name. |
| 1 of P4 | A delete raced with a partly published rename, as in the second run. |
| 1 of P3 | U32 |
| 3 of INTEGRITY | U33 |
| 2 of USER_ACTION | U34 |

The four one-machine plans ran on the same build, at a load average of 80 to 105. Only that with two wipes had a report: U30.

Question for the fourth run: does the result hold on the last code, which has other fixes of renames and of the merge? No earlier run was on a commit of the main branch.

### Fourth run

On `1414dd22`, all 20 devices finished with equal trees after 2,150 s, and no daemon crashed. Their machines lost 1 to 24% of their CPU time. The final reader was not run,
so repair, the read without 7 servers and USER_ACTION are unchecked.

| Reports | Cause |
|---|---|
| 5 of P5, up to 202 s, and 41 of P6, up to 228 s | U31. Two late devices spent 25 and 31% of their event loop on plans. One plan per conflict, shared by its copies' tasks, is the next step. |
| 20 of INTEGRITY, 19 of P5, 1 of P4 | U35, one save |
| 4 of P2 | U29, one version, for up to 22 s |
| 2 of P2 | The rest of U20, probably: flags on devices that were behind, after a directory's rename |
| 1 of P2 | U36 |
| 3 of P4 | A deleted file returned for up to 9 s, through a rename that was concurrent or only partly published. The checker's bounds do not cover these. |

The three smaller plans ran again on `d659c3eb`.

| Plan | Reports |
|---|---|
| Power loss | 5 of P6, of 65 to 115 s, on the three devices whose imports were interrupted and written again. The run before took at most 55 s. These machines lost 6 to 32% of their CPU time; one run cannot exclude a regression. |
| Full disks and clock jumps | None |
| Lost indexes | 1 of INTEGRITY: U33 |

### On one machine

The unchanged plan ran on `77487081`, alone on a machine with 32 cores and one disk with 79 GB free. **It does not fit that machine.** The load average was 210 to 300, and tasks waited for the
disk about 80% of the time. When the 30 minutes of the workload ended, three sampled devices had 103,000 to 124,000 of the 300,000 imported files, and the run had used 42 GB. At that rate, it needed about another hour, and more
than the disk. So it was stopped there, and its records were checked with an empty one for the final reader. Convergence, repair, the read without 7 servers and USER_ACTION are unchecked.

| Reports | Cause |
|---|---|
| 2 of P2 | Probably the rest of U20. Each was on a device that was catching up after a long stop, and after renames of the file's directory. Both versions were shown. |
| 242 of P5, up to 218 s, and 40 of P6; five imports were not acknowledged by the end | Not traced one by one. The overload is the likely cause, and can hide a stall. |

Its 31,451 operations and 696 faults gave no report of P1, P3, P4, a leak, the retention or an unexplained file, and no daemon exited. Those checks apply only after a device has synced, which the overload made rarer.

## The short plans on a0919bb1

All seven ran unchanged, two at a time, beside other tests at a load average of 90 to 430. a0919bb1 lacks only [one later fix](bugs/slow-disk-hides-approved-server.md), of the enrollment. The traces are from the records, and not from the code.

| Plan | Report | Trace |
|---|---|---|
| Power loss; users and damage | 1 of P2; 1 of P4 | A user rejected a version while a colleague saved over it and renamed its file or directory. It showed at the new name for 0.4 s, until the colleague's save arrived. Probably [U29](bugs/rename-keeps-overwritten-version.md). |
| Two wipes | 1 of USER_ACTION | A user deleted a conflict copy, and its successor arrived 0.7 s later. The history lists that successor for this device too. |
| Rebalancing | SPACE: 498 MB of volumes for 62 MB saved. RETENTION: a history lacked a version 8 s after its acknowledgement, under its directory's new name. | Not traced |
| Lost indexes | 29 of P5 and 5 of P6, up to 145 s | Not traced. The overload is the likely cause, and can hide a stall. |
