# Lost read events left a loaded document unprotected

An independent tester (a model) overflowed the read monitor's inotify queue with `cmp`. The load of a `.psd` was missed, and its save
replaced a colleague's version without a conflict. The overflow event was ignored. Loads and saves while the daemon was stopped were missed too.

After an overflow or a start, every document that is older counts as loaded, and each unread installed version is compared with the disk
to find a missed save. Cost: one `stat` per such version on the event loop, and a conflict if the reload was among the lost events, or if
a program overwrites a newly installed version without reading it.

Tests: `LocklessEditorScenarioTest` for the stopped daemon, and the script `lockless_read_overflow`.
