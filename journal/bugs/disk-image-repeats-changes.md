# A restored disk image repeated three kinds of published changes

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A deleted file returned, or a save conflicted with its successor. The image had a queued `resolve`, a rename that is
no move, or a save of a file that a colleague had renamed.

**Cause.** `ForgottenSaves` was not consulted for the first two, and knew the third only at its new path.

**Fix.** It also finds saves by file ID. It is consulted for a rename whose change time predates the run, and for an unpublished
row whose base is dead.

**Test.** `LostQueueScenarioTest.restoredImageRepeatsNo*` and `regressions/files/disk_image_replays_*.py`.
