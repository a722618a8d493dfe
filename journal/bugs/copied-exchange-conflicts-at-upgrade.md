# A queued exchange of two files became two conflicts at an upgrade in a copy

**Found by.** An independent tester (a model), on real processes.

**Symptom.** Under ccf68664 a paused laptop exchanged the names of two files. The new release first started on a copy of the working copy, with its `state/`. Both paths were in conflict.

**Cause.** Not traced. The rebuild clears the local rows that had the bases, and the files are published as concurrent with everything.

**Fix.** Open.

**Tests.** `copied_exchange_conflicts_at_upgrade.py`.
