# The delete of a renamed conflict copy overtook its new name

**Found by** the simulator (seed 5364 of e11b602).

**Symptom.** A user renames a conflict copy. A delete of its version reached the servers some milliseconds before the new name.

**Cause.** The main file's substitute waited only until the new name was committed. The commits of two lanes are sent in either order.

**Fix.** The substitute waits until the new name is acknowledged. That costs one round trip.

**Open.** If the servers reject the new name, as on a full grid, the main file stops waiting for it (seed 33608 of c70ab3b). After a colleague's edit its
record is a plain delete, which a full grid accepts. No fix has been tried. `RenamedSpooledFileScenarioTest.renamedConflictCopyStaysUntilTheGridAcceptsItsNewName` shows it.

**Test.** A row of `ReconcilerTest`. The seed passes with only this change.
