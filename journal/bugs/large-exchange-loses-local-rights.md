# An exchange of large trees lost local rights

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A colleague exchanged two trees of 8,000 subdirectories. 1,821 that had mode 0750 got 0755.

**Cause.** `ReplacedDirectories` dropped the oldest saved rights beyond 4,096 directories.

**Fix.** It has no limit.

**Cost.** One empty private directory, and one row in memory, for each directory whose install is pending.

**Tests.** `exchange_of_large_trees_loses_access.py`.
