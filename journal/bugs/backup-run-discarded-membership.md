# A backup run discarded the membership that it had fetched

**Found by.** An independent tester (a model), on real processes.

**Symptom.** The manual's backup device has no daemon. Its runs succeeded, but `backup restore --home` said that it "has the keys of 0 of the backup's 2 folders". After a key rotation, `verify` called an intact backup damaged.

**Cause.** Commands merge statements only in memory, because a daemon may own the home's file. So that home kept its invitation forever, with no folder key and only the original servers' addresses.

**Fix.** A run stores the membership under the home's lock, unless a daemon is running there.

**Test.** `OffsiteBackupTest` verifies with that home after a key rotation.
