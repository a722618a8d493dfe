# A substitute conflicted with an edit of its original

**Found by:** a model that was fixing the neighbouring bugs, by reading the code.

**Symptom:** An edit was flagged against its own predecessor, in three cases:

1. A copy's delete, a chmod or a rename's republication was sealed, and so was the edit, before either device had merged the other's record.
2. A copy was deleted offline, while a colleague made the same choice and then edited the file.
3. The edit's base was two permission changes old.

**Cause:** The merged state does not name an edit's base, so it cannot tell an edit of the kept version from one of the rejected version.

**Fix:** The records can tell. In case 1 the authors of both versions search the history, and delete the substitute (`ObsoleteSubstitutes`, `EditedOriginals`). In case 2 the
colleague's choice ends the pending one (`ConcurrentChoices`). In case 3 an edit replaces every substitute of the same save.

**Failed attempt:** The first fix took any edit that left a sibling, or had other permissions, for one of the original. An independent tester (a model) showed
that it deleted a kept version beside a third one. The second remembered the siblings of each substitute and examined the edit's record before its merge.
The conflict then stayed after a restart, a lost index or a return through a checkpoint, and while the substitute's author was away.

**Rejected:** Naming the parent in each version costs 11 bytes per edit, and fails at the second edit.

**Cost:** One pass over the conflicts per second with merges, and one search of the history per run for each conflict between a substitute and an edit, which a sync wait includes.
In case 1 the conflict is visible for 1 to 4 s, and the history lists the delete. Both versions stay if neither author runs again within the retention period.

**Not a bug:** If both authors delete their own main file, no version remains. Each delete removes a version that its user had seen (P4), and neither changes a copy.

**Test:** `ConcurrentRepublicationScenarioTest`.
