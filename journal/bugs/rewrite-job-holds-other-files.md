# A fast job of equal rewrites held files in other directories

Found by an independent tester (a model), after the delays were bounded. A copied file, a change of extension, an undo and a
delete all waited for as long as the job ran.

**Cause.** A series of over 100 changes in 30 s held every change with an old timestamp or an earlier content.

**Fix.** It holds only if it includes an older content, and only within the deepest directory that contains all of its rewrites. A
renamed file is not delayed.

**Test.** `BoundedDelayScenarioTest.fastRewritesHoldAndReportOnlyAnUndoInTheirDirectory` and `rewrite_job_holds_copied_file.py`.
