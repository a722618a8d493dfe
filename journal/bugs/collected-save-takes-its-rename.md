# A directory's rename was withdrawn with the directory's queued SAVE

**Found by.** Simulator seed 45710 on 3abef747 (P2).

**Symptom.** An offline clone changed a file in an implied directory, and then renamed the directory. It restarted and merged a checkpoint with its original's dots. The directory returned to its old name.

**Cause.** `ForgottenOperations` kept the rename, whose effect was missing. It withdrew the earlier SAVE of the directory, and the rename keeps that version.

**Fix.** An operation stays if a later rename of its node does.

**Test.** `CollectedRenameScenarioTest#renameOfAQueuedDirectorySurvivesACheckpointWithTheClonesDots`.
