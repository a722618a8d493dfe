# Rows of ccf68664 broke the expiry of evicted files

**Found by.** An independent tester (a model), by reading.

**Symptom.** An on-demand folder whose migrated index had an unverified save failed to parse that row at each start.

**Cause.** That table had the key prefix that the evicted files have now, and the migration does not clear it.

**Fix.** The expiry deletes empty rows, which also covers indexes that are migrated already.

**Cost.** None.

**Tests.** `IndexMigrationTest.unverifiedSavesOfVersion9AreNoEvictedFiles`. Not run on real processes.
