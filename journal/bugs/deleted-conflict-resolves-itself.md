# The delete of a whole conflict discards one version after a rename

**Found by** the simulator.

**Symptom.** Offline, a user deletes a directory that has a conflict, and then uses the same path again. A colleague renames the directory,
so it survives. But the conflict copy's version is gone on every device, without a flag. It stays in the history.

**Cause.** The main file's delete had moved to the spool, and its removed copy was not told. The copy still named the main version as its
user's choice, so it resolved the conflict at the new path. It also no longer counted as deleted together with its directory.

**Fix.** Spooling a delete clears the choice of its removed copies, and a directory that is created again marks its removed copies like
its other files. No cost.

**Test.** `DeletedConflictScenarioTest`.
