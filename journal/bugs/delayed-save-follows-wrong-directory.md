# A delayed save followed the rename of its directory's predecessor

**Found by.** Seed 23511 on dd24edb0.

**Symptom.** After `mv D E` and a new `D/a`, that save was also published as a version of `E/a`.

**Cause.** Its delayed copy moved with the row of the former `D/a`, and then looked overwritten.

**Fix.** A copy stays if it is no older than the new directory.

**Test.** `ReplacedDirectoryScenarioTest#delayedSaveAtTheOldName*`.
