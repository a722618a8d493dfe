# A restore overwrote an unrelated file that began with the same bytes

**Found by.** An independent tester (a model), who read the fix of [restores by identity](restore-overwrites-unrelated-file.md).

**Symptom.** Two letters of one name were each created from a template. Restoring the first replaced the second.

**Cause.** A file counted as a restored copy if its first hash was one of the deleted file's.

**Fix.** It must also have the same stored chunks, which only a restore reuses. Empty files never count. A restored file that was uploaded
again is [a special case](restore-skips-uploaded-restoration.md).

**Cost.** None measured.

**Test.** `RestoreIdentityScenarioTest#keepsAnotherFileThatBeganWithTheSameBytes`.
