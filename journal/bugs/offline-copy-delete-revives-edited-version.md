# An offline copy delete revived a version that had been edited

**Found by:** an independent tester (a model), on real processes.

**Symptom:** A user deleted a conflict copy offline. The version that this user kept was edited meanwhile, but returned beside its edit, for good:

1. if both authors edited their versions;
2. if a colleague made the same choice in a large segment, which the edit overtook.

**Cause:** When the kept and the rejected version are both dead, the merged state looks like the opposite choice and an edit, so the choice was published.
`ConcurrentChoices` ended it only for a colleague's choice that arrived while the kept version was live.

**Fix:** The choice also ends with a record that replaces the rejected version when a plain delete would have sufficed, with an edit that is known to be one
of the kept version, and with a choice of the same save that arrives late.

**Rejected:** Taking every edit that replaces only the kept version for an edit of it. After a third user's edit of the rejected version, the opposite choice and an edit have the same record.

**Cost:** None beyond the [neighbouring fix](offline-choice-conflicts-after-delete.md).

**Open:** The false conflict remains after a return through a checkpoint, and if the rejected version is edited first and the kept one then by a device that did not write it.

**Test:** `ConcurrentRepublicationScenarioTest.offlineCopyDeleteYieldsToEditsOfBothVersions` and `offlineCopyDeleteSurvivesAnEditAndTheOppositeChoiceWithAnEdit`;
`offline_copy_delete_against_two_edits.py` and `offline_copy_delete_revives_edited_version.py`. `offlineCopyDeleteYieldsToAThirdUsersEdit*` is an expected failure.
