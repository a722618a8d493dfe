# A held version was installed in a gap of the lock file

An independent tester (a model) found that LibreOffice removes its lock file for about 2 ms at each save. In 2 of 339 saves the
held version was installed in that gap, and the save replaced it without a conflict. An application that closes its descriptor
before it saves had the same gap.

A released lock file or descriptor now holds its document for 2 s more (`RecentReleases`). Delaying only the retry of a held install
would miss a version that arrives in the gap, so the executor checks, and a known lock that it finds absent counts as released then.
The outcome is no hold: it makes no incoming copy, a `wait` covers it, and a command is retried instead of refused.
Cost: a version arrives up to 2.5 s later after a close. A longer gap still looks like a close.

Tests: `LockGapScenarioTest`, and the script `lock_released_during_save`.
