# The publication oracle missed four causes

**Found by.** Failing seeds on dd24edb0, in which the product was right.

| Seeds | Error | Correction |
|---|---|---|
| 5389, 9054, 9633 | A wait counted as having published a `touch` or `mkdir` at an ignored path. | It covers those actions as it covers writes: not while a rule may hide them. |
| 6927 | A restore without times counted as touching the files that were present. | It touches the files of the backup. |
| 3522 | After `mv p q; mv q r`, a save under the name `p` marked the first rename as published. The reuse of `p` then excused nothing. | It excuses the second rename until the first has a record or is acknowledged. |
| 22113, 24669 | A resolve's delete had to follow its save, although the user had overwritten those bytes around a crash. | An overwritten resolve explains it, as an overwritten new name does. |

**Tests.** Three in `PublicationOracleTest`.

## Seeds of ed2d2aac

| Seeds | History | Change of the oracle |
|---|---|---|
| 11078 | A colleague's rename takes a queued save below an implied directory, which the save then publishes. | A save explains the directories to which others' renames lead it. |
| 11314, 21352 | Invalid rules block a rename out of an implied directory. A wait reports only the new name. | The new name explains the directory of its source. |
| 21400 | A user resolves a conflict and renames the kept link. Full servers take only the deletes of the rejected versions. | Those deletes need not wait for the new name. That of the kept version still must. |
| 16720, 19331 | A restarted clone withholds a save whose base a colleague has replaced, under a retention of 4 s. Its user releases it after the directory's rename. | Only that save may be a new file at the old name. |

`PublicationOracleTest` and `RaceTest` pair each with a history that is still rejected.

## Seeds of d4de4b3c

| Seeds | History | Change of the oracle |
|---|---|---|
| 55738 | A file is renamed, and another is renamed over it. The KEEP of the first counted as the publication of both. | A KEEP publishes a rename over a file only if it has that content. |
| 58996, 59670 | Without inode numbers, a file is saved or touched, and renamed within 5 ms. | Within 250 ms of such a change, nothing has to relate the names. |

## Seeds of d67ab647

| Seed | History | Change of the oracle |
|---|---|---|
| 71477 | A file is saved and renamed within 3 ms, and a power loss undoes the record of that save. | After a crash, nothing has to relate the names of a save that was under 250 ms old. |
| 73849 | A file is born on a whole second, so it has no generation. It is renamed and edited while the daemon is suspended. | The race has the outcomes of a file system with coarse timestamps. |

In seed 77628 on d659c3eb, a user deletes a directory that a rebuild has matched as a replaced one. Its node is in no other record, so the oracle took the delete for a file's.
A node now counts as a file only if a record has shown one. The user must still have removed a directory at that path.

In seed 88347, a directory is renamed and a file is written at an old path within 1 s, which is a save of that file. Its node moves into the new directory, to the path that an earlier move gave it.
A move now counts as repeated only below the same directory node.
