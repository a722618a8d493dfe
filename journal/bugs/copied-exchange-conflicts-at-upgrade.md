# A queued exchange of two files became two conflicts at an upgrade in a copy

**Found by.** An independent tester (a model), on real processes.

**Symptom.** Under ccf68664 a paused laptop exchanged the names of two files. The new release first started on a copy of the working copy, with its `state/`. Both paths were in conflict.

**Cause.** The exchange was not captured yet, because its old modification times looked like a restore. In the rebuild, `EditMatcher` took the same times for a stale backup, and gave the files no base.
An exchange during a stop, followed by a copy, did the same without an upgrade.

**Wrong guess.** That the rebuild had dropped queued operations.

**Fix.** A file that has the recorded content of another changed path, while its own recorded content is in another such file, is an edit whatever its time. No content leaves the folder by that.

**Regression.** The first fix counted files that the history matched later. After an exchange with a backup of its former version, that content left the folder. Only files that stay unmatched count now.

**Cost.** Not measured.

**Tests.** `CopiedRootScenarioTest.exchangeThatPrecedesTheCopyIsNoConflict`; `copied_exchange_conflicts_at_upgrade.py`.
