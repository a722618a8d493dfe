# A substitute conflicted with an edit of its original

**Found by:** a model that was fixing the neighbouring bugs, by reading the code.

**Symptom:** An edit was flagged against its own predecessor, in three cases:

1. A copy's delete, a chmod or a rename's republication was sealed, and so was the edit, before either device had merged the other's record.
2. A copy was deleted offline, while a colleague made the same choice and then edited the file.
3. The edit's base was two permission changes old.

**Cause:** The merged state does not name an edit's base, so it cannot tell an edit of the kept version from one of the rejected version.

**Fix:** The records can tell, just before they are merged. In case 1 the substitute's author deletes it (`ObsoleteSubstitutes`). In case 2 the
colleague's choice ends the pending one (`ConcurrentChoices`). In case 3 an edit replaces every substitute of the same save.

**Failed attempt:** The first fix took any edit that left a sibling, or had other permissions, for one of the original. An independent tester (a model) showed
that it deleted a kept version beside a third one. The device now remembers the siblings of its substitutes (`SubstituteSiblings`), and the edit must leave them all.

**Rejected:** Naming the parent in each version costs 11 bytes per edit, and fails at the second edit.

**Cost:** One index lookup per merged edit. In case 1 the conflict is visible until that delete arrives, and the history lists the delete. The conflict stays if the
device returns through a checkpoint, or restarts between a substitute's seal and that delete, because the siblings are only in memory. That loses nothing.
Expected failures: `editReplacesASubstituteThatWasSealedButNotSent` and `editReplacesAPermissionChangeThatWasSealedButNotSent`.

**Not a bug:** If both authors delete their own main file, no version remains. Each delete removes a version that its user had seen (P4), and neither changes a copy.

**Test:** `ConcurrentRepublicationScenarioTest`.
