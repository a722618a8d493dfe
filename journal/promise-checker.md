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

**Open: P5 while an index is rebuilt.** The device hashed every file and merged the whole log before it installed
anything, so the delay grew with the folder. The 30-minute run had 46 index losses and 7,142 late
deliveries, the latest after 325 s with 300,000 files and 38,000 segments. That run had no checkpoints yet.
On an idle machine, with the daemon on 2 cores and no other writers, 100,000 files of 8 KB took 20 s. In the long run, one
rebuild of 151,000 files took about 55 s: 15 s of hashing, then a wait for servers, then 30 s with the event loop at
76-90% of a core. Tuning cannot bring 2 million files under 60 s. That would need the newest changes to be matched and
installed path by path, ahead of the rebuild. The checker still counts these delays as violations, and names the cause.
The hashing is now overtaken ([working-copy.md](working-copy.md)); the log replay is not.

**Not explained.** On a machine with a load average above 100 from other work, one path was installed 52 s late, and a
3,000-file import was not complete elsewhere until two minutes after it was written. Other saves flowed meanwhile. A
stalled bulk sync on the shared disk would explain both, but was not confirmed. Dedicated machines did not show it.
