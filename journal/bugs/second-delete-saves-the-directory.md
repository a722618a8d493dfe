# A second delete saves the directory again

**Found by.** The promise checker's report behind [the earlier name](deleted-directory-has-earlier-name.md). Two users deleted a renamed directory at once, and it returned for a moment on a third device.

**Cause.** The second deleter had merged the first one's delete, so its rows named a parent that no longer had a chain. `CaptureBuffer` supplies a missing parent by saving a new directory.
Each of 40 file deletes became a SAVE of the directory, the file's REMOVE, and the directory's REMOVE. The last of them names the SAVE, so it is in a later segment.
The first guess was the SAVE of an implied ancestor. Removing only that left 7 of 9 timings failing.

**Fix.** A delete saves no ancestor that has left the disk, whether implied or missing. A REMOVE is never live, so its chain needs only the names.

**Test.** `DeleteOrderScenarioTest#renamedDirectory*`.
