# Verified checkpoints and bases

## Problem

A checkpoint has no tombstones, so a version that it omits is dead. In 0.1.0 one stale SQLite page in the writer's index
removed a file from returning devices, and the servers then freed its shares. `grid verify` stayed clean. One server's
base flag, or `set-retention 1M`, ended a folder's history within seconds.
[docs/formats/checkpoints.md](../docs/formats/checkpoints.md) and [docs/retention.md](../docs/retention.md) have the
resulting rules.

## Decisions

Rejected options were not built, unless a figure is given.

| Question | Chosen | Rejected |
|---|---|---|
| What is the reference? | The predecessor plus the servers' log | A digest kept in the index finds lost rows, but no error that occurs before a row is written. |
| Who checks? | The writer, twice: its index before the upload, and the stored pages before it signs `is_verified` | A second device stops collection in a folder with one device. Every reader would have to read the log that the checkpoint replaces. |
| Why twice? | The first check identifies the index as the cause, and uploads nothing. The second also covers the encoder. | One check after the upload leaves orphaned pages for 7 days at every retry. |
| What is the checkpoint built from? | The index | The replay alone has nothing to be compared with, and cannot carry a commit that the servers lost. |
| How is the unsorted log joined? | Windows of paths, with each segment's path range remembered | An external sort needs disk space on a device whose disk may be full or the cause of the error. |
| Checkpoints of 0.1.0 | A base is trusted, because its log is gone. The others are ignored, and each old index is checked once. | Countersigning them needs a second signed object, only to free space one retention period earlier, once. |
| When does a server follow a base? | Two servers report it, or one does and two others have held it for the retention | A majority cannot exist after 7 of 10 servers are wiped, and repair needs the base. |
| When does it truncate? | Once a second server has the base | With its own flag and the others' ages, one fast clock applied a pending reduction of the retention. |
| Whose clock delays a reduction? | The statement has a time, and each server compares it with its own | The time of first receipt is lost with a disk, and devices would disagree about it. |
| A writer's wrong clock | The device adds its offset from the median of 5 servers | Arrival times misplace every offline save by days. |
| A former writer's checkpoint | It counts if 3 servers have it | Ignoring all of them changes which checkpoint supersedes which while devices depend on it. |

## Dots that the log lacks

Future counters and a lost commit look the same: the vector has dots without a segment. Refusing both would stop
collection for ever after one lost commit. A device therefore keeps a summary of each commit until a checkpoint covers it,
and the vectors of the checkpoints that it has seen. A dot with neither was never assigned. For the others, the index may
differ from the replay at the paths that the commit's path filter matches.

The first version kept whole commits. In the simulated year, the device index then reached 8,598 bytes where 6,881 are
allowed. The summary has only the dots and the filter, and passes.

## Cost of the replay

`LogReplay` alone, on synthetic entries without a network, with `-Xmx128m`; one run each. The heap is the largest live
size after reading a part of the log. Each result has 2 million entries, in 50 windows.

| Predecessor | Log | Reads per segment | Heap |
|---|---|---|---|
| 2 million entries | 50,000 single saves of random files | 1.98 | 35 MiB |
| None | An import in segments of 500 adjacent files | 2.08 | 25 MiB |
| 2 million entries | 500 segments of 500 random files | 50 | 27 MiB |

The import first took 25.2 reads per segment. Without a predecessor a window starts unbounded, so it requested every
remaining segment before it shrank. Segments are now read in the order of their lowest path. The last row is the worst
case, in which every segment spans the whole folder.

## Suspicions from reading the code

| Suspicion | Result |
|---|---|
| A copy inherits the age from a server with a fast clock | Real if that server has the checkpoint first. A copy now starts at age 0. |
| A base claims future counters | Real for an index with wrong knowledge. Such a checkpoint is not signed. |
| A server missed a revocation | Real for a checkpoint, because an empty one needs no pages. A commit is readable only if 3 servers accepted its shares, and what it deletes stays in the history. |
| `restore --at` with a wrong writer clock | Real in both directions. |

A device first required 3 servers only for a writer that it knew to be revoked. A returning laptop that reached the stale
server first did not know that yet, and lost every file in the test. The rule now applies to each checkpoint that a device
would merge.

## Limits

- A base that was already wrong under 0.1.0 cannot be checked, and indexes are corrected towards it. `grid verify` reports
  the lost content if a later checkpoint lists it.
- A device with write access that lies on purpose can still sign a wrong checkpoint as verified.
