# Renames

## Problem

In 0.1.0 a rename was a delete and a create. With three devices, one of them paused, that gave these results:

| Concurrent changes | Result in 0.1.0 |
|---|---|
| A directory rename and two edits of a file in it | Two directories, each with one edit, and no conflict |
| A directory rename and a delete of a file in it | The file returned |
| A directory rename and an existing conflict | The conflict became two ordinary files |

## Options

| Option | Why not |
|---|---|
| A file ID in each version, and a rename as a new version | The rename replaces V with V', and a concurrent delete covers only V. Without tombstones a checkpoint cannot show that the delete happened. |
| Parent IDs, as in a tree CRDT | Rekeys the index, needs tombstones for deleted parents, and needs a coordinator or an unbounded undo log for cycles. |
| A rename as an attribute that leaves the content version live | Chosen. A change of the modification time alone is a second attribute, for the same reason. |

## What changed from the first design

| First design | Built | Reason |
|---|---|---|
| Two registers per file ID, and a second table to join for checkpoints | Attributes are versions in the state of the file's home path | The merge, the checkpoint order and the checkpoint verification did not change. An index of version 7 is a valid index of version 8. |
| The home path is always the creation path | A reused name gets a generated home path | A scanner that always writes `scan.pdf` would have put every document in one state, and in the survivors of each new record. |
| A move replaces its writer's whole context | It names the locations that it replaces | With a gap, a move that overtook an edit removed the old content and had none to show. |
| Old versions of one path share an ID | Each is its own file | No special case remains. A rename that races with an edit by 0.1.0 keeps both files, as before. |
| Pair the changes of each file | Recognize the directory by its inode, and move its index rows | The deletes of a large tree used up the change budget before the scan reached the new name. Moved rows also pair files that a save has given a new inode. |
| Publish, then show | An unpublished location is part of the index at once | Remote edits that arrive before the move is published go to the new path, and the reconciler needs no state for it. |

## A rename against a delete

A rename must survive a concurrent delete of the renamed entry, while a delete of one file inside a renamed directory must
succeed. The merge cannot tell these apart per file: it would need a tombstone that says how much was deleted. So devices
decide. A deleter that has merged the move publishes nothing. Otherwise the renamer publishes its bytes again.

That needs four supports:

- A directory's delete is sealed with the first delete below it. Otherwise the renamer removes the files before it learns
  that their directory was deleted too.
- A move with a directory keeps the file's locations of a smaller depth. Otherwise `mv P/x Q/x; mv Q R` would lose `x` to `rm -r P`.
- A location names the versions that its user moved. Otherwise a deleter kept its own later edit, which it had deleted.
- Moves and deletes wait for the log after a reconnect. A laptop had its rename acknowledged and stopped before it merged
  the delete, which left the file under neither name until the laptop's next start.

### Any device republishes

At first only the renamer did. The file was then absent everywhere while that device was offline, although its rename was
acknowledged, and only the main version of a renamed conflict survived.

| Option | Why not |
|---|---|
| The location carries the content, and the projection shows it | A file's state would depend on its directory's. Every moved file would be stored twice, and checkpoints would pin dead versions. A renamer that was offline for longer than the retention must still upload. |
| A delete is an attribute until a later collection | Two records per delete, delete records in checkpoints, and the same race against the collection. |
| A barrier after each move and delete | One of the two devices sees the other, but may stop before it acts. |
| Hide a republished version once it has a successor or no location | Makes duplicates harmless, but each variant also hid a live conflict version in some order. |
| Any writable device publishes the version from the history | Chosen. The final state is ordinary content. |

Other devices keep their file meanwhile, and a wait for `synced` covers the republication. Two rules keep an old version from
returning: a delete ends the moves that it has applied, and the search skips a version that an edit has replaced. A duplicate that is in
flight during an edit can still cause a false conflict; that takes two republishers and a save within one commit.

Seven P4 findings of the promise checker were first blamed on the renamer's absence. Only one was. Two came from a sync in the middle
of a loop task: the commit of a move was durable before its unpublished location was removed, so a restart published the move
again and undid a colleague's later rename. The other four came from [index rebuilds](lost-index.md).

## A reused name under a gap

If a creation arrives before the move or delete that freed its name, two files share the path. Their home paths differ, so
the creation cannot replace the old one. Hiding every lower-ranked file during a gap would also hide real conflicts. The
path instead keeps the writer's context, minus what the writer showed there, until the gap closes.

## Wrong guesses

- Two records of one home path in a segment seemed harmless. The first dropped the second's dot from the pending set, so
  the merge depended on order. The random comparison in `HomeStatesTest` found it.
- Moving everything that the index has below a renamed directory seemed right. A device that was stopped merges the log
  before its scan ends, and so moved entries that its user had never seen; crossed moves ended as `E/D/E`.
- A delete at the old path was skipped if the new path had a copy. A failed local move downloaded that copy while the delete
  was still settling, and 3 of 1,200 simulator seeds lost the delete. The new path now waits for a removed source.
- Size and modification time seemed enough without inode numbers. Two files written together were swapped, so small files are hashed.
- An inode number alone does not identify a file, because ext4 gives it to the next new file. Comparing its birth time with the indexed change time still failed after a step of the clock: with deletes queued behind a full grid, nine versions landed in unrelated files. Each row now has a 3-byte hash of the birth time.
- A row that is marked as removed seemed to prove that the user had deleted a moved file. The mark can be from the old path, and 3 of 30,000 seeds lost the file. Ignoring the mark let other devices republish a file that its mover had deleted, so marked rows get a `stat` before their move is sealed.
- Resemblance joined unrelated entries: a reused inode with the same size and whole-second time, directories with a subdirectory of the same name, and two empty directories. A wrong join sends a colleague's edit into another file, while a missed rename leaves it at the old name, so an undecidable case is no rename. With whole-second timestamps that includes a rename followed by a write in place.
- A removal at the old path counted as that of a duplicate if the new path showed the same file. It must show the same versions.
- A rebuild matched a file that was moved back to a former path with the history of that path, and undid the move. Files with the record of an unpublished move are matched last.

## Cost

A move references no content, so its 10 servers need not be the content's. The writer prefers the holders of the
segment's first file. Both survive the loss of any 7 servers, but a device that reaches only 3 servers may show a renamed
file under its old name, or not yet at all.
