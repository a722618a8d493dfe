# Queued ignore rules waited for their own download

**Found by.** The simulator, in seed 2743320 of 22288dac.

**Symptom.** After a restored backup whose ignore file was then deleted, a device never published its queue. `status` said that new files wait for the download of `.fletteignore`.

**Cause.** A cycle of waits. The queued save of the ignore file follows a directory's rename, that follows a new file, and the new file waits for the rules of every live version.
The device read its own queued version from the spool only if it had no chunks. This one was uploaded, and no server served it before its commit.

**Fix.** Every queued version is first read from the spool. One that has chunks and no copy is still downloaded, so the cycle remains if that copy is lost too.

**What remains.** Seed 6106206 of 5f4f715c shows that cycle: a backup had the queue, but neither the spooled copy nor the ignore file. No fix was attempted. Publishing the new file without those rules could leak it.

**Wrong guesses.** The first report called it the loss of a renamed file. Then a reused inode was suspected of making the dependency.

**Cost.** None measured. No format change.

**Test.** `QueuedRuleScenarioTest.uploadedRulesThatWaitForANewFileDoNotHoldItBack`. The seed passes with the fix on its own commit. `#uploadedRulesWithoutASpooledCopy*` is the expected failure of the rest.
