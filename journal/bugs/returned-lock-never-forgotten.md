# A returned lock file was never forgotten

**Symptom.** Seeds 53961 and 54477 of d4de4b3c: on Linux, an ordinary save of a running device conflicted with its predecessor.

**Cause.** A start that finds an unread version changed assumes that its lock file has returned. That mark stayed although the change was a `touch`, or another version was installed later.

**Fix.** Both clear the mark, unless a lock file exists or has just vanished.

**Test.** `StaleSaveScenarioTest#gapOf*`.
