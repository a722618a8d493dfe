# A restored home was rebuilt forever

**Found by.** An independent tester (a model), on real processes.

**Symptom.** After the restore of a home with 3,801 files, each start of the folder failed with "chain 17 is missing".

**Cause.** A rebuild reads every entry in the backup's recovery journal, including replaced ones. A snapshot copies the entries before
the chains, so a chain that is deleted in between is in no record. The simulator's folders fit in one slice.

**Fix.** The rebuild needs only the local files, and decodes them without the other tables.

**Test.** `IncrementalProjectionTest#journalHasTheLocalFilesOfASliceWhoseChainsWereDeletedDuringTheSnapshot`.
