# A later rename removed an install from a wait

**Found by.** Simulator seed 75755 on d67ab647 (P5).

**Symptom.** During a sync wait, the user renamed a directory in which a colleague's file had yet to be installed. The wait completed without that file.

**Cause.** The capture gave the file a new path, whose task had the current generation. The task of the old path ended.

**Fix.** `RenameDetector` passes each install's generation on to the new path.

**Test.** `RenameDuringWaitScenarioTest`.
