# Causality: one dot per version and one shared context

## Problem

A device must tell an overwrite from a conflict for any number of writers (P2, P3), and must keep
deleted files deleted after any absence (P4). Logs arrive out of order and with gaps. There are 130
active and 500 retired devices, so metadata must not grow per file with the number of writers.

## Options

| Scheme | Stored per path | Sent per change | A deleted path |
|---|---|---|---|
| Magic Folder's original rule | Last downloaded and last uploaded URI | One URI | Keeps an entry |
| Per-file version vector | One entry per writer of that path | That vector | Keeps its vector |
| Dotted version vector | The same, plus a dot per sibling | Dot and vector | Keeps its vector |
| Shared context (chosen) | One dot per live version | The writer's knowledge, once per segment | Nothing |

### Magic Folder's rule gives wrong answers

An upload names the version that its writer last downloaded. The receiver overwrites only if that is
the version it last uploaded itself. The source is the "Fire Dragons" section of
`docs/proposed/magic-folder/remote-to-local-sync.rst` in tahoe-lafs/magic-folder. Later Magic Folder
versions use a graph of snapshots instead; that design was not tested here.

`MagicFolderComparisonTest` runs the same histories under a model of the rule and under Flette's
production code:

| History | Correct on A | Magic Folder on A | Flette on A |
|---|---|---|---|
| A and B alternate: v1, v2, v3 | v3 | v3 | v3 |
| A writes v1, B edits it to v2, C edits that to v3 | v3 | v2 and v3: a false conflict | v3 |
| A and C edit B's v0 to a1 and c1; C receives a1 as a conflict copy and edits c1 to c2 | a1 and c2 | c2: a1 is overwritten unflagged | a1 and c2 |

The first failure arises because equality with one predecessor is not transitive. The second arises
because a download counts as an ancestor even if the user never edited it; it needs only two
concurrent writers. The rule's metadata has a constant size, so it is not in the tables below.

### Sizes

`CausalMetadataBenchmark` in the tests of `flette-grid` produces these figures:

    mvn -q -Dquick -pl flette-grid -am test-compile
    java -XX:+UseSerialGC -cp flette-core/target/classes:flette-grid/target/classes:flette-grid/target/test-classes:$HOME/.m2/repository/com/google/protobuf/protobuf-java/4.36.2/protobuf-java-4.36.2.jar \
        no.flette.grid.format.CausalMetadataBenchmark

The workload is synthetic. One writer creates 133,000 files, and 400,000 changes follow. The file is
drawn from a Zipf distribution with exponent 1, and 10% of the changes to a live file are deletes.
The writer is drawn uniformly from at most 130 active ones; with 630 writers, 500 retire and are
replaced at a constant rate. Every change sees the previous one, so there are no conflicts. Each
change is its own segment, which is the worst case for a shared context. Uniform writers are the
worst case for per-file vectors. All vectors use `DotSetProto` with 64-bit IDs, uncompressed.

| Bytes stored | 3 writers | 130 writers | 630 writers |
|---|---|---|---|
| Version vector per path, mean / maximum | 20.8 / 39 | 32.2 / 1,439 | 35.8 / 6,279 |
| Dotted version vector per path, mean / maximum | 21.1 / 51 | 30.2 / 1,451 | 33.7 / 6,290 |
| Shared context: dot per live version, mean / maximum | 13.0 / 13 | 12.5 / 13 | 12.5 / 13 |
| Shared context: knowledge, once per folder | 42 | 1,440 | 6,903 |
| Folder total, version vectors | 2,768,250 | 4,281,125 | 4,767,374 |
| Folder total, dotted version vectors | 2,802,699 | 4,010,569 | 4,482,962 |
| Folder total, shared context | 1,647,990 | 1,593,205 | 1,591,707 |

| Mean bytes sent per change | 3 writers | 130 writers | 630 writers | 630 and 10,000 closed replicas |
|---|---|---|---|---|
| Version vector | 34 | 620 | 1,447 | 1,439 |
| Dotted version vector | 44 | 626 | 1,452 | 1,443 |
| Shared context, in full (format version 1) | 42 | 1,434 | 4,145 | 112,849 |
| Shared context minus a base vector renewed every 10,000 changes | 45 | 1,415 | 1,454 | 1,455 |

The closed replicas in the last column stand for daemon restarts. They do not enter the per-file
vectors, which are keyed by device and so would need another defense against reused counters. The
last row is the size of the difference alone, without a reference to the base vector. A segment of
4,096 records divides the last two rows by 4,096.

## Findings

- **The saving in storage is 1.7x to 3x, much less than the worst case suggests.** A vector of 630
  writers takes about 7 KB, but most files have few writers, so the mean is 36 bytes.
- **Dots alone save nothing.** They help when many clients write through few servers. Here each
  device is its own writer.
- **For single saves, the shared context costs more traffic than a per-file vector**: 2.3x at 130
  writers. It is cheaper for batches only.
- **A full context does not scale with restarts.** Each closed replica adds 11 bytes to every
  segment, and 10,000 add 109 KB. The difference from a base vector stays near 1.5 KB. Format version
  1 stores the full context, so it passes 2 KiB per segment at about 185 replicas.

## Decision

The shared context, mainly for deletes. A dot that is known and not live is dead, so no device or
checkpoint keeps a delete record, and nothing expires that a returning laptop could contradict. Both
vector schemes keep an entry for each deleted path (about 6,000 in this workload) or risk
resurrection when they drop it. The cost per version is also bounded, with no lossy pruning.

## Each part of the rule is necessary

`CausalityOracleTest` runs random histories through `Causality` and `SegmentMerge`, and compares each
step with an oracle that stores every edit's full ancestry. A history has 150 steps on 3 to 6 devices,
with multi-record segments, lagging working copies, restarts, duplicates, gaps and checkpoints. The
counts are from `RandomHistory` with consecutive seeds from 0.

| Mutation | Failing histories | Violation |
|---|---|---|
| None | 0 of 30,000 | |
| No survivors: a record replaces all that its writer had fetched | 1,000 of 1,000 | Lost version |
| No pending set: a replaced version that arrives late becomes live | 1,000 of 1,000 | False conflict or resurrection |
| No extra context: a record does not pass on its path's pending set | 294 of 1,000 | False conflict or resurrection, until the gap closes |
| No gaps: the context is a plain version vector | 706 of 1,000 | Lost version |
| Checkpoints merge by union | 981 of 1,000 | False conflict or resurrection |

## Merge time

`SegmentMerge` computes `context - knowledge` once per segment. A record then needs only binary
searches. The first `DotSet.minus` did a full binary search for each interval of the context, which
was slow with 10,630 replicas. It now tries the next two intervals first.

The table gives the range over three runs; each run reports its fastest of 200 repetitions. The old
and new code ran at the same time on a busy 32-core AMD EPYC machine, so only large ratios matter.

| Replicas | Per segment, before (µs) | Per segment, after (µs) | Per record, after (ns) |
|---|---|---|---|
| 3 | 1.6-2.1 | 1.8-2.9 | 77-81 |
| 130 | 4.7-7.7 | 3.7-4.7 | 232-244 |
| 630 | 29-40 | 11-16 | 282-329 |
| 10,630 | 604-709 | 145-197 | 326-400 |

Decoding takes 0.4-0.8 µs per record, and encoding 1.2-2.3 µs, including a verifying decode.

While a gap is open, each merged record's pending set is the segment's missing context. In memory the
records share one `DotSet`. An index that serializes it per path pays its size for each record.
