# The history lists a directory's delete twice

Found by `FormatFixtureTest`, on the fixture of 9c818263 and again on that of folder index 9.

**Symptom.** After `rm -r` of a directory with 100 files, `flette history` had two deletes of the directory, by one device and at one time.

**Cause.** `Sealer.deleteAncestors` puts a directory's delete into the first segment that has a child's delete, so that a concurrent renamer can
tell it from the delete of one file. Beyond 48 changes the children are in two lanes, whose segments are prepared at the same time, and each gets the record.

**Fix.** The lanes can arrive in either order, so both records are needed. `RepeatedDeletes` lists them as one. It leaves the deletes of files alone,
because one user can delete two versions of a conflict in turn.

**Wrong guess.** The repetition was first taken for a fault of 9c818263 alone, and `FormatFixtureTest` expected it for that archive. That exemption is removed.

**Tests.** `DirectoryDeleteHistoryScenarioTest`, `FormatFixtureTest`.

**Cost.** A listing can have fewer entries than its limit although older ones are omitted. If the limit cuts between the records, the older one counts as omitted.
