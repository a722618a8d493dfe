# Checkpoints and base vectors

## Problem

A new device replayed every log, with each commit announced 10 times. Servers could drop nothing, because only a delete
record kept an old version dead. And each segment and subscription carried one interval per replica that had ever written:
113 KB with 10,000 closed replicas ([causality.md](causality.md)). No fix may wait for an offline device or elect one.
[docs/formats/checkpoints.md](../docs/formats/checkpoints.md) has the resulting rules.

## Decisions

The rejected options were rejected by argument and not built, unless a figure is given.

| Question | Chosen | Rejected |
|---|---|---|
| Who holds a version after its segment is dropped? | References are grouped by the holders in the version's commit, so servers apply the segment's own placement function. | A new placement per checkpoint would move all content. |
| How do pages reach every server? | The writer uploads to 10, and the others rebuild their share. | With 30 servers, a direct upload triples the writer's traffic. |
| How does a server read the references? | They are ordinary chunks under an all-zero key. | A second chunk format, with its own compression and verification. |
| A consistent view for the writer | Pre-images of the paths that change ahead of the cursor; the attempt is abandoned beyond 32,768. | Stopping merges delays saves. A database snapshot would have to span the write buffers. |
| An atomic merge | Stage all pages in the index, then apply them behind a stored cursor. | One transaction needs memory proportional to the folder. Repeating the merge from the start is wrong: the merged rows are ahead of the knowledge, so their versions would be added twice. |
| Segments during the merge | Those that the checkpoint does not cover are merged. Only sealing waits. | A record sealed then could name a version without what that version replaced, and show a false conflict elsewhere. |
| Turn order with most devices offline | A wait of `log2(1 + rank)` turns. | A turn per rank makes the only online device of 630 wait up to 10 hours. |
| Adoption | Merge the newest state, and search the log and the bases only for the files that it does not explain. | Merging the base and replaying the log costs a whole retention period even for an up-to-date copy. |
| Base of a context | A vector that any writer stores when its difference exceeds 2,000 bytes. All devices prefer the largest, and keep it across restarts. | The newest checkpoint's vector fails in a folder without recent checkpoints. A base per run would cost 110 KB per restart, for the writer and for every reader. |
| When to abort a prepared segment | After 30 days, if its writer does not know its dots. | At the next start is unsafe: a clone of the device may hold the unsent commit. |

One checkpoint per `entries / 8` changes bounds the cost of a change to 8 entries. At the 44 bytes per entry measured
below, that is less than the 10 announcements of its commit. The trigger by age adds at most 8 per retention period.

## Causal metadata

    bin/test --long -pl flette-testkit -am -Dtest=CausalMetadataTest -Dsurefire.failIfNoSpecifiedTests=false

Real devices and 10 real servers in the simulator. The test decodes each segment from the shares on the wire. Sequential
edits by all devices go to 5 files, and each pair of active devices makes one concurrent edit. Every active device must
flag exactly the concurrent ones. The context includes the segment's first dot. The stored body is compressed and
encrypted, and has one record. Sizes are in bytes. The four rows took 13 minutes.

| Active | Retired | Closed replicas | Segments | Context, mean | Context, max | Stored body, max | Base vectors | Their bytes per segment |
|---|---|---|---|---|---|---|---|---|
| 3 | 0 | 0 | 11 | 43 | 49 | 168 | 0 | 0 |
| 130 | 0 | 0 | 520 | 1,159 | 1,323 | 1,269 | 0 | 0 |
| 3 | 0 | 10,000 | 10,011 | 888 | 2,007 | 1,770 | 80 | 327 |
| 130 | 500 | 10,000 | 11,020 | 890 | 2,007 | 1,770 | 83 | 320 |

The last column is a worst case, because nearly every segment here starts a new replica. The segment that stores a new
base vector also uploads that, up to about 110 KB. Merging a segment still takes time linear in the number of replicas.

## Time for 101,000 entries

12 servers and 2 devices as processes on one 32-core machine, with a load average of 23 to 69 from other work. The files
have 200 random bytes. The final checkpoint has 68 pages and 1,486,406 bytes per share, and took 990 ms to write (one run).

| Version of the merge | Time to apply, in which nothing is sealed |
|---|---|
| A row per staged page; installs start during the merge | About 24 s, including the download |
| Installs start after the merge | 15.9 s, 18.3 s |
| Staged pages split into rows of 896 bytes | 2.45 s, 2.43 s, 2.34 s |

The first guess was that the installer starved the merge, and that was the smaller part. Stack samples showed SQLite
lookups. A `WITHOUT ROWID` table is an index B-tree, and comparing a key with a row that overflows its page reads the
whole row. Each lookup of a new path ended next to a staged page of about 220 KB. The saved base vector would have slowed
lookups in the same way, permanently. With the fix, a new device had all 100,000 files 16 s after its start (one run).

## Tests

`CheckpointScenarioTest` cuts the power at every index commit of a merge, and removes the writer after every response. Two
planted faults were each caught: ending an interrupted merge without finishing it, and not matching the history.

Half of the simulator's seeds have a retention of 2 to 256 s. The first 4,000, with 2 to 32 s, had one violation: a device with a
working copy restored from a backup lost its index, and published a file again whose delete was older than the retention
of 16 s. No retained version explained the file, so that is the specified behavior. The simulator now loses a device's
index only if the retention covers the run. A further 3,000 seeds passed.

## Limits

- A far-behind device subscribed only after the merge. [catching-up.md](catching-up.md) changed that.
- A merged checkpoint raises no mass-delete notice, and files that it shows as renamed are downloaded again.
- An adoption with an unexplained file reads the whole retained log once.
- Writing needs a barrier, so no checkpoint is written while more than 9 servers are unreachable.
