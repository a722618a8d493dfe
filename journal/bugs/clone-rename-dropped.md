# A rename on a restored disk image was dropped

Found by the simulator. It was acknowledged, and then undone.

**Cause.** It was combined with a queued rename of the image, and `ForgottenMoves` matched the result with the published one by
its source alone.

**Fix.** A move that this run has extended must also have the same target. Requiring that of every move would replay a queued
rename that the original had extended.

**Test.** `RecoveryRaceScenarioTest.renameThatExtendsOneOfADiskImageIsPublished`.
