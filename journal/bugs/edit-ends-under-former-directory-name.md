# An edit ended under the former name of a deleted directory

**Found by.** Simulator seed 29950 on 2d053e98 (U40).

**Symptom.** `mv D F`, a concurrent `mkdir D/new`, and `rm -r F` on a third device. An edit of `F/new/file` survived as `D/new/file`.

**Cause.** Only its nearest descendants name an implied directory. That was `new`, whose only record has the chain `D/new`. The edit's chain, one level further, did not count.

| Option | Result |
|---|---|
| Every chain names implied directories | A delete changed another directory's mode ([tree model](../tree-model.md)), and existing logs get another tree. |
| The edit saves `new` again | That SAVE would enable guards and outlive a delete of `new`. Not built. |
| The edit adds an ATTRIBUTE of `new` (chosen) | It shows nothing, but its chain counts. |

**Fix.** `CaptureBuffer.renewAncestorNames` adds that record if no record of an ancestor has the renames above it. A rename's guarded KEEPs have them, so this concerns only a directory
that the renamer had not seen. The simulator now accepts a directory's ATTRIBUTE where it accepts the SAVE of an implied one.

**Cost.** One record per such directory, and a lookup per ancestor for an action below a renamed directory; not measured. No format changes, and every release computes the same tree.

**Tests.** `DirectoryRenameRaceTest#editBelowAnEarlierSubdirectory*`, and the same in `UndoneDeleteScenarioTest`.
