# Undoing one device

## Problem

In a trial, `restore --at --remove-new` brought back 5,110 scrambled files, but also reverted a colleague's later edit and removed their new
drawing. Every record names its writer, so the damage can be selected exactly.

## Options

| Option | Result |
|---|---|
| Project the log without the device's records, and restore that tree | Rejected on paper. A colleague's later SAVE copies the damaged chain, so the ransomware's directory name would survive in it. It also needs the whole log. |
| Restore to a time, but only the paths that the device touched | Rejected on paper. It loses a colleague's save between two of the device's, and a directory's rename becomes a copy and a delete, which strands concurrent work. |
| A new record that cancels a range of dots | Rejected: checkpoints have no dead versions to fall back on. |
| **Follow `predecessors` back through the device's own records, and apply the net effect to the working copy** | Chosen. It needs no format, and reads only that device's segments and those of the former versions. |

`UndoPlanner` is pure, and reduces the records to edits, removals and moves. `DeviceUndo` then acts as a user would, so a colleague's concurrent
change meets the ordinary rules. The restore's own guard was not reused: it refuses a file whose change time is later than the request, and the
undo's renames set that time. The undo instead requires, in the loop task that starts a swap, that every version at the path is an undone one.

Renames run in rounds of independent paths, with a sync between rounds. Running a swap's three renames back to back would leave the
rename detector to guess, as it must for an editor's save. The price is a temporary name that a crash can leave behind.

A record has its source only as a path. The planner follows that path through the device's later renames and deletes to find the
directory's node. A field for the former parent would be simpler, at about 12 bytes per rename.
That path is now used only for nodes without an earlier link in the log: a third pass [reads all devices' links](bugs/undo-knows-only-own-links.md).

## Wrong guesses

| Guess | Counterexample, from the scenario table |
|---|---|
| A save that the device did not replace itself is its last one | The device saves, a colleague saves, the device saves again. The first save was undone too, and the colleague's version became a copy. Only the last save of a node counts. |
| A source directory can stay a path once the plan is made | `mv A/S S; mv A S/A`. The undo renames `S/A` first, so `S/A/S` is no longer the target. It is bound to a node before any change. |

## Left out

A file that both the device and a colleague deleted returns. Telling that apart needs every device's deletes, and the error keeps a version.
A `chmod` is not reverted, because that could widen access.

## Size

`HistoryTest#undoesTheDamageOf5000Files` passed on real processes. The undo's own time was not measured: the whole test, with the start of 18 daemons on 4 busy cores, took 132 s.
