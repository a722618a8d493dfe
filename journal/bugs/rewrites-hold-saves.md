# Rewrites and renames held ordinary saves

Found by an independent tester (a model). While a renderer rewrote equal bytes, or a user renamed a file every 10 s, an undo or a
save of equal size was not published.

**Cause.** Each such event extended the `RestoreBurst`. A rename counted as a rewrite, because it changes the change time.

**Fix.** The bound of [steady-deletes.md](steady-deletes.md), and a rename is no sign. The first attempt counted the 30 s per
`LocalChange`. Successive undos of one file then each started a new delay within one wait, which the ten-minute simulation showed.
The time now belongs to the task.

**Test.** `BoundedDelayScenarioTest.steadyRewritesHoldNoUndo`, `fastRewritesHoldAndReportOnlyAnUndoInTheirDirectory`,
`renamesAreNoSignOfARestore`, `rewrite_starves_undo.py` and `save_during_renames.py`.
