# A displaced save that its user had replaced returned after a lost index

**Found by.** Simulator seed 27961 on 2d053e98 (I10).

**Symptom.** A save raced with an install and was published. Its user edited it, and then lost the index and the journal. The first save returned as a conflict copy.

**Cause.** Where writers are unknown, the displaced file stays in `.flette`. `DisplacedFileRecovery` searched the history for such an orphan only if its path was gone.

**Fix.** It searches for every displaced save that is not live.

**Test.** `RedundantVersionScenarioTest#replacedDisplacedSaveIsNotPublishedAgainAfterALostIndexAndJournal`.
