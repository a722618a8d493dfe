# The rename of a synced file was published as a delete while another entry was withheld

**Found by.** An independent tester (a model), on real processes.

**Symptom.** After the loss of `.fletteignore`, a device withheld one directory. A later move of a synced file, or rename of a synced directory, to a path that a lost rule matches deleted it on every other device. So did the rename of a file that a withheld one had replaced, although it was published. Every `wait` exited with 0.

**Cause.** `EndedRules.tryFollowEntry` withholds a new path that a scanned rule matches, or whose identity was ever withheld, without asking whether the entry is a synced one under a new name. The target then counts as ignored, and the source as deleted. An identity is not released when its entry is published.

**Fix.** The lost rules no longer apply to new paths. `WithheldTrees` records the identity of each entry in a withheld directory, so only those entries are followed.
An identity is dropped when its entry replaces a synced one. A file with several links is not recorded, since another link may be synced.

**Cost.** One row, also in memory, for each entry of a withheld tree. The tree is listed every 10 s, or after 10 ms per entry. An entry that is created there and moved out between two listings is published.

**Tests.** `WithheldEntryScenarioTest.syncedEntryMayTakeANameOfTheLostRule` and `withheldFileThatReplacesASyncedOneDeletesNothing`; `lost_rule_deletes_renamed_file.py`.
