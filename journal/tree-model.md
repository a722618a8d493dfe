# The tree as a function of the live records

## Problem

A move was a record without content, at a whole path. So a device had to react to merges: publish a renamed file again after a concurrent delete, move
an entry after its directory, and publish a chosen version or a `chmod` as new content. These reactions raced with each other and with users.

Of 361 recorded bugs, 47 came from publishing content again and 19 from whole paths (model-labelled classes). Of the last 88, they were 20 and 7.
Fixing them one by one grew `flette-device` from 32,074 to 47,077 lines, and about 1 in 1,000 simulator seeds still failed. Some could not be fixed
locally, because the reaction needed records that a checkpoint does not contain.

## Options

| Option | Removes | Estimate | Result |
|---|---|---:|---|
| Content in moves, whole paths | Republication | 2,500 lines | Follow-up moves remain. Not built. |
| Also parent links | All reactions | 3,500 lines | Chosen |
| An index keyed by node | Nothing more | Over 15,000 lines | Discards the tested scanner and installer. Not built. |

[renames.md](renames.md) had rejected parent links because they rekey the index and need tombstones and a coordinator for cycles. None of that held: a link is
a field of a record that still merges at its home path, each record names all its ancestors, and the projection breaks cycles. The real cost
is that a rename pins content, and that a directory's rename is still one record per version below it. Without those guarded KEEPs, a concurrent `rm -r` would
empty the renamed directory.

The rules are in [architecture.md](../docs/architecture.md#the-tree).

## Rules that random histories broke

The rules were first run as a Python model. `TreeModelTest` runs its scenarios and its oracle on the production code.

| Draft | Failure |
|---|---|
| A guard requires the directory's KEEP to be live | Deleting the directory removed a file that had moved out |
| Disabled KEEPs supply permissions | A delete made another file readable |
| Every chain supplies implied directories | A delete changed another directory's mode |
| A SAVE supersedes a KEEP whose version is not known to be dead | A file had no path during a gap |
| A KEEP of a dead version uses the context | The same |
| A save leaves the other nodes of its conflict alone | It removed the SAVE that superseded their KEEPs, and two deleted versions returned. 1 of 8,000 histories of the Java code; 20,000 of the Python model had missed it. |
| A directory's delete collects the KEEPs that its applied records guard | During a gap, its base also has a version whose SAVE is missing. The deleted tree returned. |
| No SAVE for an implied directory that only repeats an explicit one of an old log | Its children's chains were the only record of a `chmod`. |
| An edit of a file that has inherited a restriction changes no mode | It made the restriction the file's own, which then reached a third file. 2 of 30,000 histories. |

## Choices in the code

- **One value for the projection, the local row and the capture's input** (`PathView`). It has a parent ID and no chain, so an ancestor's rename or `chmod` changes no
  row below it. A row is up to date if it equals its part of the projection.
- **Per-node and per-path functions.** The index cannot hold the tree in memory, and two implementations of the rules would drift. Breaking a cycle leaves other cycles intact, so
  `ParentResolver` can start at any node and read only its ancestors.
- **Provisional dots.** The model gives an operation its dot at capture. The product cannot, because a save overtakes an import and a log has no holes.
- **The later of two concurrent renames wins.** A random move ID would do. The clock only selects a name, so I6 holds.
- **A KEEP leaves a version's modification time live.** Its SAVE stays live too, and would otherwise bring the old time back.
- **Records merge by home path, and not by node** as in the model. Two concurrent creations share a home. If one of them is renamed, an edit of the other can
  remove its old version on a reader that lacks the successor, until that arrives. At least 6 of 2,000 of the dense random histories had this, and the oracle accepts
  exactly that case. Pending dots per node would remove it, at the price of another key in the index and in checkpoints. Replacing only the live records of the own node is no
  fix: the result would depend on the order of arrival, and checkpoint verification compares states.
- **`flette resolve` is a SAVE with an origin.** As a KEEP it would yield to a concurrent edit of the rejected version, which must be a conflict. The origin keeps the device and
  time in the name of a later conflict copy. At first it also decided who gets the version under the file's name, and the resolver's main file was swapped. So a version names its resolver too.

## What the model lacked

The first run of the device's conflict, rename and permission scenarios failed 73 of 561 cases. Many expected a reaction's outcome. These were mistakes:

| Assumption | Failure | Now |
|---|---|---|
| An action is captured at once | A copy's delete settles for 1 s. It then kept a later save of the main file, which returned after its own delete. | That delete is a plain REMOVE. |
| A version's dot is known | A queued file became a copy beside a directory, under a name that changed at the seal. A wait never ended. | The planner omits a copy until its version is sealed. |
| A working copy is the projection of its applied records | The installer moves a directory file by file, so both paths exist for a while. A backup that an editor wrote to the old one conflicted with the moved one. | The old row loses its nodes. |
| A directory has one node | During a gap, a renamed directory and its successor share a path. The local access rights of the first were lost. | They are kept per node. |
| A working copy never shows a version beside its successor | An old conflict copy stays until the new one is installed. An edit of the new one kept the old one, which returned (simulator seed 1427). | An action ignores a replaced copy beside its author's later save. |

## Attempts at the remaining returns

Each prototype ran on the production core with `TreeHistory`, and on 1,000 random histories. None was kept.

| Item | Prototype | Result |
|---|---|---|
| A28, B1 | A file's own delete leaves a live record that disables the KEEPs of a directory's rename. | B1 passes. But a slow `rm -r` is a series of such deletes, so `mv D/ F/` against `rm D/a; rm D/b; rm D/` loses the renamed files. The oracle rejects 42 histories, 33 for a lost file. It would also need a new protocol. |
| B1 | The rename of an implied directory keeps no descendant. | B1 passes, but a concurrent `rm -r` then leaves the renamed directory empty. That trades a returning file for lost ones. |
| U20 | A kept version without its SAVE hides every SAVE of its node with fewer edits, departed or not. | Its test passes. In 10 histories a gap hides a concurrent version that nobody has removed. |

U33 and U35 were not reproduced. The scenarios renamed a file, its directory or both, and deleted it under the new name:

| Item | Tried, with 4 kinds of rename each |
|---|---|
| U33 | A concurrent edit before and after the delete; a reader that was paused, restarted, or had lost its index with and without the journal. Its disk was listed every 2 ms. |
| U35 | A save 0 to 200 ms after the new name arrived, with and without a pending edit; a save of an open document 20 ms to 20 s after a start without an index or journal. |

A later sweep had 40 races of an edit with the renames of its file and directory and with deletes, in which the writers reconnected 0 to 2.5 s apart. A fourth device was checked after every event.
It never lost sight of the edit (U32), and never showed the replaced version under an earlier name (U33). The file had no conflict, and the reader no gap.

Seed 63674 was not reproduced in 42 scenarios: a file replaced a directory, and was deleted after 0.1 to 0.9 s, from 1 s after to 1.4 s before a colleague's rename of the parent.
