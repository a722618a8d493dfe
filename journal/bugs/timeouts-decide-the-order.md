# Timeouts let a change proceed as if its condition held

**Found by.** A review of the code (a model), and seed 19141 on d659c3eb (U71). Each case below was then reproduced in a scenario, except the second timeout of `SaveRules`.

| Symptom | Cause | Fix |
|---|---|---|
| In a rebuild, a moved file had neither name on other devices. | Its delete passed the `DetectionBarrier` after 40 s. | No timeout. Only a new file, which replaces nothing, is still read after 40 s. |
| The same if a directory took its old name. | `SaveRules` waited 30 s for the barrier, and 30 s for the new name. | No timeout. |
| The same after a rebuild had indexed the new name (U71). | A file with a row of its own inode was no rename target. | An unpublished row is one. |
| A concurrent edit stayed at the old name. | After 8 failed directory syncs, a rename became a delete and a new file. | It is retried, and reported. An unreadable path still ends the probe, since its task blocks the delete. |
| An install was retried forever in silence. | A swap with an unknown outcome or a failing sync had no blockage. | It is reported after 8 attempts. |

A change that has waited 30 s is listed as blocked, but `flette wait` still covers it.

**Cost.** A delete in a rebuild can take longer than 60 s, if the listing of the folder does. While a rename's directory cannot be synced, all deletes of the folder wait.

**Test.** `SlowCaptureScenarioTest`.
