# Recognizing files after the loss of an index

## Problem

A checked run with a retention of 1 minute showed a version again 149 s after its rename. The records were lost, and two
causes were possible: the documented limit, a delete that is older than the retention, or a base checkpoint that advanced
during the rebuild. Both are the same defect. The adoption compared files only with versions that the grid retained at the
*end* of the hashing, so a rebuild of 100 s lost the evidence for a rename that was seconds old at its start.
`CollectedVersionScenarioTest` has both cases. A third cause of returning files was found later by the checker, and is in
[catching-up.md](catching-up.md). Which of the three the first run met can no longer be told.

## Options

| Option | Verdict |
|---|---|
| Read the history before the hashing | Covers only the second case, and holds every dead version in memory. |
| Keep delete records for longer | Moves the limit, and gives up bounded metadata. |
| Store only the knowledge and a time: an older file that is not live is dead | Loses data. A file keeps its change time when its directory is moved in from outside. |
| An append-only set of fingerprints | Loses data. A directory that was moved out, deleted on the grid and moved back would match. |
| An extended attribute per file | Missing on FAT and in many backups, and copied along with the file. |
| A second index in `.flette` | Twice the size and the writes. |
| A log of the last shown version per path | Chosen: 28 bytes per file, and no save waits for it. |

A record names a dot, so it needs no ordering with the acknowledgement. If the commit never reached the grid, the dot is not
in the knowledge after the barrier, and the file is published. If it is in the knowledge and not live, it is dead by the same
rule as with an intact index. The first design hashed the inode and the change time too. They are not needed once a record is
withdrawn when its file leaves, and without them the log also works in a restored backup. The modification time stays, so
that saving the same bytes again counts as an edit. It was [removed later](restores.md).

A log that lacks a withdrawal is the dangerous state. It is therefore deleted after a write error, ignored after any damage,
and rewritten if its size differs from the one that the index recorded after the last sync.

## What remains

- A file that arrived just before the loss has no record, and depends on the retention as before.
- A wrong removal needs all of these: a power loss within 150 ms of a published delete, the loss of the index before the next
  start, the same file put back with its old modification time, and a delete older than the retention. Syncing the log before
  each commit would close that, for one more fsync per save. With a retained version the adoption makes the same decision.

## Matches that outlived their file

The checker then found two older defects of the adoption, in 100,000 simulator seeds and once on real processes. Both turned a
match into a wrong delete or edit.

- A matched file was never synced, because it is neither uploaded nor installed. A power loss undid its name or content, and the
  next scan published that. The hashing now syncs each file and its directory. The cost was not measured.
- A hashed file that the user deleted kept its row, so that the delete could be published once the file was matched. The match
  could be a later version with the same bytes. Without clocks the two cases look alike, so the row is now dropped and the file
  is downloaded again. That left a hole for a delete that was still undetected at the match.

## Evidence for a match

The cause of that hole is that a hash says what the file *was*, and a version can be written later. An edit had the same defect:
it replaced the later version without a conflict. `AdoptedFileScenarioTest` has both, with dropped watch events.

| Option | Verdict |
|---|---|
| Publish no delete until the adoption has ended and a full scan has run | Undoes every delete and half of every rename for hours. |
| Flush the watcher before a match | Events can be lost without notice. |
| Match at once, and flag the row until a capture has seen the file | A new row format, and a capture and a second write per file. |
| Match only after a `stat` that began after the version arrived | Chosen. Nothing is stored: after a restart the history is matched again anyway. |

The rejected options were not built. The `stat` alone would turn an edit made during an offline rebuild into a conflict. So a record in
`shown-v1` that names the version is evidence too, and needs no I/O. It covers nearly all files after a lost index; only a device
that joins with a copy of the files pays one `stat` each, which was not timed. A file whose `stat` fails goes to the late adoption.
The special case that dropped the rows of absent files is gone.

## Rounded modification times

A home and working copy restored from a tar archive brought a deleted file back and caused a false conflict. Tar keeps whole
seconds, and a file with the same bytes and another time counted as an edit. A time that is a multiple of a common precision, from
100 ns to 2 s, and differs by less than that now counts as unchanged if the bytes are. Ignoring the time altogether was rejected:
it is synced, and saving the same bytes again must survive a concurrent delete.

## Unpublished moves and deletes

A rebuild undid queued deletes, published the conflict copies of a renamed directory as files, and released withheld files.

| Option | Verdict |
|---|---|
| Take a recorded file that is absent for a delete | A partial restore together with a lost index would delete files everywhere. |
| Mirror the pending rows in a second file | Another format with its own compaction. Its bases would still have to wait for the merge. |
| A record at a move's source as well | If its withdrawal is lost and a colleague moves the file back, it becomes a wrong delete. |
| A kind in each record: shown, moved, removed or withheld | Chosen. The size stays at 28 bytes, and the history supplies the file ID. |

Only the last was built. The records are not applied after a recognized restore or a join, where they may be months old. Such
a working copy has its renamed files under both names. A delete is also dropped if its content is among the unmatched files, or
if any path is unreadable, since it may be half of a rename.

An edit at first got the recorded dot as its base only if it was newer than the start of the rebuild; that [changed later](bugs/edit-before-rebuild.md). An older file may come from a backup
that predates its record, and a false conflict is the smaller harm. The first version gave the base at once, and 2 of 1,200 seeds
then published a version that had been installed just before the loss. It now comes after the search of the history.

## Renames during a rebuild

The checker found files under neither name for up to 87 s.

- The writer published the delete at once, and the new name after the history search. Matched files now move as usual.
- Holding back every delete until the end was tried first. Remote versions wait for a pending delete, and one took 69 s. A
  delete now waits only if an unmatched file has its content.
- The reader took a dot that was live at another path for dead. The index now keeps the path of each moved dot during a rebuild.

## Runs of the lost-index plan

The runs of a round were concurrent, on separate machines. Rounds 1 to 3 had a profiler, the others step tracing.
Rounds 2 to 6 used builds of a work branch. No round passed three times.

| Round | Violations in each run |
|---|---|
| 1, commit 4826311 | 6 of P3, 17 of P4 and 14 of P5 |
| 2 | 3 of P4 and 28 of P5; not completed, after a hang in `Spool.movePaths` |
| 3 | 2 of P5; 1 of P4 and 1 of P5 |
| 4 | 1 of P2; 2 of P3; 1 of P4 and 2 of P5 |
| 5 | 2 of P5; 1 of P3; 1 of P3, 4 of P5 and 2 of integrity |
| 6 | None; none; 1 of P4 |
| 7, commit 7201f4d | None; 7 of P5; none |

Two simulator seeds with a lost index fail on 1d3a4d9. In 76233 a restored backup publishes an acknowledged save again. In 86445
a recovered directory rename moves a file that the oracle does not count as renamed. Their causes are not established.

## Size


The rebuild grew. `HashingOrder` replaced one wait condition, a fact and two timers, but the recovery of changes is new.
