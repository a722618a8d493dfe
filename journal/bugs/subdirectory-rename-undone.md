# A subdirectory's rename was undone by two renames of its parent

**Found by.** An independent tester (a model), on real processes.

**Symptom.** `Project/Draft` and `Project` were renamed concurrently, and the parent again within 10 s. The files stayed in
`Draft`, beside an empty `Final`.

**Cause.** The files follow the parent's rename and their directory its own, until a follow-up joins them. The second rename of
the parent took them to a path that no device had recorded as vacated.

**Fix.** A directory's move carries along the vacated paths below it that still have entries.

**Cost.** One range scan per moved directory. The two names are still apart for the 10 to 20 s until the follow-up.

**Test.** `FollowUpScenarioTest.subdirectorysRenameSurvivesTwoRenamesOfItsParent` and `subdirectory_rename_undone.py`.
