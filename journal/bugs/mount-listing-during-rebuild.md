# The mount listed only fetched files during a rebuild

**Found by.** An independent tester (a model), with `mount_lists_partial_tree_during_rebuild.py`.

**Symptom.** `rsync --delete` from the mount removed the absent files from its backup.

**Cause.** The daemon answered from an index that had not merged the log.

**Fix.** Such an index refuses lookups and listings, like a stopped daemon.

**Cost.** A device that loses its index and journal offline cannot list or create files in the mount until it reconnects.

**Tests.** `AbsentEntriesScenarioTest#listingFailsUntilTheLogIsMerged`; the script.
