# The delete of a renamed conflict copy overtook its new name

**Found by** the simulator (seed 5364 of e11b602).

**Symptom.** A user renames a conflict copy. A delete of its version reached the servers some milliseconds before the new name.

**Cause.** The main file's substitute waited only until the new name was committed. The commits of two lanes are sent in either order.

**Fix.** The substitute waits until the new name is acknowledged. That costs one round trip.

**On a full grid** (seed 33608 of c70ab3b), the main file stopped waiting once the servers had rejected the new name. After a colleague's edit its
record is a plain delete, which a full grid accepts. An unchanged main file now waits for such a name without a timeout, so the colleague's edit of it
is installed only once the grid has space. A save of the main file does not wait.

**Wrong test.** The expected failure for the full grid let the colleague edit the renamed copy's own version, so no fix could have passed it. The colleague now edits
the other version, and the test also checks the result after the grid has space.

**Test.** A row of `ReconcilerTest`; `RenamedSpooledFileScenarioTest.renamedConflictCopyStaysUntilTheGridAcceptsItsNewName`.
