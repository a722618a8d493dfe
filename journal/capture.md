# Capture

How a detected change becomes operations of the [tree model](tree-model.md).

## Problem

A change used to get its meaning when it was sealed. The sealer compared the row with the merged state, and 14 classes (2,692 lines) reacted to other devices'
records with further records. The same delete of a conflict copy could therefore publish nothing, a delete or a new version, depending on what had been merged.
Offline, the row needed extra fields to remember what its user had seen. The reconciler asked 55 queries, many of them about the order of queued work.

## Decisions

**A row stores a view.** It has the nodes, versions and records that the file has applied, and is the input of `Capture`. The view of a settled file equals
its entry's, and is stored as one flag.

**A save is captured once its bytes are uploaded or spooled.**

| Option | Result |
|---|---|
| At the read | Rejected without a prototype. A large file has no hash yet, and every save that a full spool cannot hold would be an operation to withdraw. |
| After the upload or the copy | Chosen. A save with neither stays a change of the working copy. |
| At the seal | The former design. Later actions cannot name the save. |

**The removal mark stays, as evidence only.** The plan was to drop it. But a file that vanishes just before a restart with another selection must still be a delete, and a child's
delete must know that its directory is gone too. The mark now lasts until the absence settles, online or not.

**A path and its conflict copies are one unit.** Rows used to record which main file a deleted copy had chosen. Now nothing is installed for those nodes while a copy has a change,
so the rows still show it. That delays such an install by the delete's settling, normally 1 s. A copy follows its main file's rename as a row, whichever device renamed it.

**A rename over a file is still no move.** The model would allow it. But applications save that way, and the documented outcomes depend on it.

**The reconciler takes values.** Each disk state has one record with the facts of its decision. Only a save that could be neither uploaded nor spooled still depends on the servers.
The install side keeps its lazy queries, since several of them plan other paths.

## What failed

The first run passed 254 of 309 scenarios of detection, deletes and conflicts. These guesses were wrong:

| Guess | Failure | Now |
|---|---|---|
| Delete children first, as the model does | A colleague who had renamed the directory lost its files until the directory's REMOVE enabled their KEEPs. | The first child's action also removes its vanished ancestors. |
| Separate a recreated directory at its first delete | A new file in it was captured 1 s earlier, named the old node, and followed a colleague's rename. | New entries there wait 1 s. |
| Replace each recreated directory in turn | A subdirectory's new node named its parent's old one. | All are removed, and then created from the top. |
| A directory whose new path exists is a leftover | The installer creates that path within the 1 s of `rm -r`. Only the children were deleted, so no guard fired, and the renamed files were lost. | A directory that has its node is never a leftover. |
| Only the owner's path must wait for a changed copy | After a directory's rename, the deleted copy appeared at the new path. | Every path of the same nodes waits. |
| Every copy on disk is kept by a delete of the main file | A copy that a merged move had duplicated revived the version that its user deleted at the new path. | Duplicates are in no other action's view. |
| The copies at a capture are those that the user saw | One that was installed while the main file's delete waited was kept, and outlived its author's delete. | A copy with a later change time is not kept. |
| A renamed directory's rows all follow by their parent links | A row that the installer had yet to move elsewhere returned to its old path. | It gets a move of its own. |
| A captured save is safe from the installer | A merged rename removed the file while its bytes were only in memory, and a crash lost the save. | The file stays until the seal. |
| A scan restores the generation of a change in time | Capture is faster than the former seal, so a wait missed a directory that had replaced a file. | The change keeps its generation. |

## Evidence

On `ccf68664`, 12 cases of `RejectedVersionScenarioTest` fail: those of A6, A11, A13, A14, A15 and A17 in [open-violations.md](open-violations.md).
The scenarios of A16, A21, B2 and B3 pass there too, so they show only today's outcome. The code that caused B2 and B3 is deleted.
The reproductions of A13 and A21 on real processes now pass.

## Limits

- After a crash within a rename of over 128 entries, the remainder gets a new move ID from the clock. If the clock also stepped back, a later delete of the directory
  could revive the first files. This was not observed.
- That a delete has settled while it waits for a rebuild is known only in memory. After a restart, a new file at its path is an edit.
- A rename saves no derived directory of a cycle that is itself below the renamed one, although the model does.
- On a file system without change times, a delayed delete of a main file still keeps a copy that was installed meanwhile.
