# A join left owner-only files readable

**Found.** By an independent tester (a model): a device joined with a copy from before a colleague's `chmod 600`, and its files stayed 0644.

**Cause.** A rebuild matches by content. The row then had the live version, so nothing was left to install.

**Fix.** The probe that verifies a match adds the version's missing permissions to the file or directory, and syncs it before the row is set.
It removes none, because a local restriction or a file system without modes looks the same.

**Cost.** One chmod and fsync per such entry. A match that the log of shown versions proves is not probed: there the device itself had that version.

**Test.** `MissedRestrictionScenarioTest.joinRestrictsACopyWithAWiderMode`, and the script `join_misses_owner_only_mode`. A first scenario with
the chmod in a second version passed without the fix, because the replay matched the first version.
