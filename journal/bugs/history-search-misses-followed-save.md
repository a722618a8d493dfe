# A rebuild published a version again that had followed a directory's rename

**Found by.** Seed 9905 on dd24edb0.

**Cause.** The history search offered a version only at its recorded paths. One that was saved concurrently with an ancestor's rename has no record under the new name.

**Fix.** It is also offered below the projected path of each ancestor, and below the unmatched paths that those have had.

**Test.** `RenameDuringRebuildScenarioTest#replacedSaveThatFollowed*`.
