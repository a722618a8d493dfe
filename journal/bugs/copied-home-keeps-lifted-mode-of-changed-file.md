# A copied home keeps a lifted permission on a file that it has changed

**Found by:** an independent tester (a model).

**Symptom.** A colleague lifts owner-only, read-only or executable while a home is copied to a new disk. If the copy has a queued edit or rename of that file,
it keeps the old mode, although every wait succeeds. An edit between the copy and its first start makes the file owner-only everywhere again.

**Promise.** Executable, read-only and owner-only sync.

**Cause.** From reading the code: `ShownVersion` records no synced permissions for a file with any queued operation, also one that changes no mode.
`EditMatcher.matchEdit` ignores them, and takes the restriction for a chmod. 77487081 has this too.

**Fix.** Open.

**Failed attempt.** `matchEdit` applied `FileMatcher.deferLift` to its base. In a scenario, the other devices then kept the lifted mode after an edit in the copy, but the copy's own file stayed owner-only.
The queued edit and rename need other records in the journal, and an error there would lift a queued restriction. The change was not kept.

**Tests.** `regressions/files/copied_home_keeps_lifted_mode_of_changed_file.py`

**Cost.** None, since the code is unchanged.
