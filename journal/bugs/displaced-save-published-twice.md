# A displaced save was published again at its old path

**Found by:** the simulator (seed 8555 of `237013b3`).

**Symptom:** A save that had raced with an install was published, and its file renamed. After a lost index it also appeared at the old name.

**Cause:** Its private file was still there, and was compared only with the live versions of the old path.

**Fix:** It is also compared with those at the paths to which the files of that path have moved.

**Cost:** None. A save that has been replaced since is still published again, as a conflict.

**Test:** `RedundantVersionScenarioTest.publishedDisplacedSaveIsNotPublishedAgainAtItsOldPathAfterALostIndex`.
