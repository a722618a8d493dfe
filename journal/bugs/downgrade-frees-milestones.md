# The previous release freed the content of milestones

**Found by.** An independent tester (a model), on real processes: `regressions/load/downgrade_frees_milestone.py`.

**Symptom.** Servers that ran on ccf68664 again started without a warning and freed what only milestones kept, for good.

**Cause.** Milestones are checkpoint records with a further field, and the volume record's version was not raised with them. The older release
rebuilds an unknown index from the volumes, and skips them.

**Fix.** Records have version 2, which older releases refuse during that rebuild, and the index has version 5, so that they all rebuild it. A
server with milestones in older records starts a new volume at its first start. An older release's failed rebuild leaves an index without the
milestones before the first new record, so that index is rebuilt instead of migrated.

**Cost.** A server cannot return to any earlier release once it has written a record. The attempt discards its index, and with it its assignments
until a peer supplies them. A server that never ran this release is not protected.

**Tests.** `ShareStoreTest.indexThatAnOlderReleaseBeganToRebuildIsRebuilt`, `ServerIndexFixtureTest.serverWithMilestonesStartsOneVolumeThatOlderReleasesRefuse`; the script, which needs the older release.
