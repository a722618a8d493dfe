# A kept version was in conflict with its predecessor during a gap

**Found by.** Simulator seed 2664 on 676cb364 (P2).

**Symptom.** A device had merged the KEEP of a version and the SAVE of its predecessor, but not the version's own SAVE. It showed a conflict until that arrived.

**Cause.** Only the missing SAVE replaces the predecessor. A guarded KEEP, and the KEEP of a replaced version, ignore their context, because they must not remove a *successor*.
The tree model's oracle checked false conflicts only in final trees. Counted during gaps too, 162 of 3,000 histories had one. Most were between two KEEPs.

**Fix.** `PathProjector` hides a departed SAVE beside a kept version with more edits whose SAVE is missing. Such a version also hides a replaced one that only a KEEP shows.
The departed dots last until the missing SAVE arrives, and a record's `colocated` includes its own node wherever a concurrent rename has put it. No format changes.

| Option | Result |
|---|---|
| Every KEEP uses its context | A reader that has the first of two later edits returns to the kept version. Not built. |
| The KEEP lists its version as replaced | A reader that gets the predecessor after the KEEP returns to the predecessor. Not built. |
| The KEEP stores its writer's knowledge | Exact, but up to a whole context per record. Not built. |
| Departed dots, for all nodes at the path | Hid a version that nobody had removed in 5 of 3,000 histories, because the writer had its node at another path. |
| Departed dots, for a path with one file (chosen) | Hides no such version. 28 of 3,000 histories still have the conflict. |

In those that remain, the KEEP's writer lacked the same SAVE, another rename has given the file another path, or the path has a second file. Every version is shown, and the conflict ends with the gap.
The last two need each KEEP's own context in the index and in checkpoints, shared between the KEEPs of a segment. That was not built.

**Test.** `TreeModelTest#versionHasNoConflictWithItsPredecessorInAnyGap`, for every subset of the segments. `TreeOracle` rejects a live version that departed dots hide.
