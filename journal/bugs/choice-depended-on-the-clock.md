# A step of the clock turned a choice into a plain delete

**Found by.** Simulator seeds 1903 and 9839 on 039b8d41. Reading the code gave the second comparison.

**Symptom.** Two users deleted different versions of a conflict. If one clock had stepped back, one version remained; if both had, none (I6).

**Cause.** A delete is captured after 1 s, and must not keep a version that appeared meanwhile. Two comparisons with the time of the removal decided that: one with the time of the main file's save, and one with the change time of a conflict copy.

**Fix.** The removed row records the contents that the other files of its conflict get later, in the transaction of that save or install. A copy can also be installed before any scan has found the delete (seeds 20187 and 23786), so its swap ends with a `stat` of the main file.

| Rejected | Reason |
|---|---|
| Record dots | A seal replaces provisional dots only in the rows of the sealed node, and a conflict can have several nodes. |
| Keep the order in memory | After a restart, the delete would keep a save that a colleague has deleted since. |
| Capture the copy's delete before the save | That delete may be half of a rename, and a save must not wait for it. |

**Test.** `ClockStepScenarioTest#oppositeChoicesKeepBothVersions`, `#deleteOfACopyKeepsNoLaterSaveAfterAStepAndARestart`; `CrashScenarioTest#deleteKeepsNoCopyThatIsInstalledBeforeItsDetection`.
