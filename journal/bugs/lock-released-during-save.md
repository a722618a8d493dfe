# A held version was installed in a gap of the lock file

An independent tester (a model) found that LibreOffice removes its lock file for about 2 ms at each save. In 2 of 339 saves the
held version was installed in that gap, and the save replaced it without a conflict. An application that closes its descriptor
before it saves had the same gap.

A released lock file or descriptor now holds its document for 2 s more (`RecentReleases`). Delaying only the retry of a held install
would miss a version that arrives in the gap, so the executor checks, and a known lock that it finds absent counts as released then.
The outcome is no hold: it makes no incoming copy, a `wait` covers it, and a command is retried instead of refused.
Cost: a version arrives up to 2.5 s later after a close.

A longer gap looks like a close, so the version is installed. On Linux, a document that has had a lock file is then pinned like a
[lockless one](../open-files.md#editors-without-a-lock-file), with no timeout: if its lock returns and it is saved before any process has read the installed version, the
save is a conflict. Requiring the lock keeps an overwrite of a closed document an ordinary edit, and the order of the events comes from the read monitor's queue.
The pin outlasts a delete or rename, since another tester showed that a new file can take the path.
Cost: an inotify watch for that directory, and a conflict for an application that reopens a document only through a memory mapping.
A restart of the daemon ends the pin. After a long gap, a save with no lock, or on a system that reports no reads, [leaves no evidence](editor-without-evidence.md).

Tests: `LockGapScenarioTest`, and the scripts `lock_released_during_save` and `save_after_long_lock_gap`.
