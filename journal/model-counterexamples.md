# Counterexamples to the tree model

The design of the tree model came with a Python model and three open points. They were settled in that model before the formats were
fixed, and the rules were then ported to `flette-core`. A run is 20,000 random histories (seeds 60,000 to 79,999) of 160 steps.

| Run | Failed checks | Histories that end with a version beside its successor |
|---|---|---|
| The design | 0, but seed 13489 fails | 59 |
| With sources, absorbed nodes and the SAVEs of a cycle | 2 (76633, 75251) | 12 |
| With the two corrections below | 0 | 12 |

The later runs also create files from other files, so their histories differ a little from those of the first.

## A `chmod 600` against a change of extension

A new extension or a backup name makes a new node, so a concurrent restriction of the old node did not reach it. The old code
restricted the new name at the seal, if it had merged the `chmod` by then. That depends on the order of arrival.

| Option | Result |
|---|---|
| Keep the node, as in any rename | Not tried. Concurrent edits would follow to `plan.bak`. |
| Inherit only from a node that no path shows | Needs no further rule, but misses backups, whose source stays. A scenario test requires that case. |
| One family ID for all derived files | A restricted backup would restrict every later one. |
| Inherit any higher mode count | Deleting one relative could lift another's restriction. |
| **A list of sources, and only restrictions are inherited** | Chosen. |

A derived file lists its source and that file's sources, at most 4. It is owner-only while a source is, until it has a mode of its own. An
action that would change what a visible file inherits also publishes that file's present mode, so no command has a side effect. The limit
matters only after five changes of extension that are all concurrent with one `chmod`.

The first attempt computed those ATTRIBUTEs before a delete had collected the KEEPs that it would enable, and so missed one (seed 76633).

## A displaced directory moved its cycle

In seed 13489, an implied directory took its link from the chain of a displaced child. The child's SAVE replaced that chain, and the
implied directory fell back to an older link. An action at, below or above a displaced directory now first saves the derived directories in
the chains of its records. The seed passes with that rule, and fails without it.

## A version beside its successor

| Kind | Before | After |
|---|---:|---:|
| Two nodes were resolved into one, and meet again at a path | 42 | 0 |
| A user had both versions in the working copy, and renamed or chose both | 13 | 8 |
| The successor's author had both, and left the older one | 5 | 4 |

One history had two kinds. A version now lists the other nodes whose versions it or its predecessors replaced, and supersedes their dead
versions as it does those of its own node. The list has the newest 8, because an exact one grows with each resolution.

The other two kinds stay. A working copy can show both versions for a while, during a gap or after opposite choices. Hiding one after its
user has kept both would make a command remove a file that it did not name. Telling a remote ancestor from a concurrent version needs
each version's whole ancestry, which is unbounded. Nothing is lost, and deleting the older copy ends the conflict.

The oracle's check that a renamed file survives now also accepts a shown successor in another node. Its last check collects hidden
records after the delete of all paths as well as before, because a listed source is not collected.

## A deleted directory returned

Seed 75251 was new. A directory had survived a delete through a KEEP, and was renamed, so that KEEP was the guard. A device with a gap
saw only the rename and deleted the directory, which left the guard live. A second delete, by a device that had merged everything, then
enabled KEEPs that it had never applied, and the descendants returned. A directory's KEEP now lists its guard, and a delete replaces
those dots too.
