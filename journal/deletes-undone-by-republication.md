# Deletes that a republication undoes (open)

**Found by.** The promise checker, in the long plan: P4, twice. The causes were inferred from the traces and the code.

**Equal versions.** A rename that wins against a delete names every version that the file showed. The mover publishes one again, and
`Republisher` later publishes an equal one from the history. A delete between the two is undone.

**Failed attempt.** `Republisher` skipped a version whose content was live. That missed concurrent creations, which are two files. A read-only
device, which never searches, would also report the version as missing forever. The mover's record should cover all equal versions.

**A directory without a version.** A directory that survived a delete is only implied. `RowMover` publishes its rename as one of each child,
which wins against a concurrent delete of that child.

**Test.** `UndoneDeleteScenarioTest`, expected to fail.
