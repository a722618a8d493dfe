# A rename just after a rollback was undone

Found by the simulator (seed 229430). A clone started with a rename on disk that its original had published. Its user renamed the directory again during the first scan, and that was dropped.

**Cause.** Every move that the first scan found counted as part of the image, and a published move from the same source as its combination with a later one.

**Fix.** A target whose change time follows the start was renamed after it.

**Test.** `RolledBackRenameScenarioTest.renameDuringTheFirstScanAfterTheRollbackIsPublished`.
