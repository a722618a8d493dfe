# Deletes that a republication undoes

**Found by.** The promise checker, in the long plan: P4, twice. The causes were inferred from the traces and the code.

**Equal versions.** A rename that wins against a delete names every version that the file showed. The mover published one again, and
`Republisher` later published an equal one from the history. A delete between the two was undone. The mover's segment now has a record for each of them.

**Failed attempt.** `Republisher` skipped a version whose content was live. That missed concurrent creations, which are two files. A read-only
device, which never searches, would also report the version as missing forever.

**A directory without a version (open).** A directory that survived a delete is only implied. `RowMover` publishes its rename as one of each child,
which wins against a concurrent delete of that child. With a greater depth, the child would instead lose to the delete of the whole directory, which has no record.

**Rejected, without an attempt.** Publishing the directory at the next save in it would shorten the time in which it is implied. A device that never had a
deleted owner-only directory would then lift that restriction on the others.

**Test.** `UndoneDeleteScenarioTest`; the second is expected to fail.
