# An action on a conflict copy publishes a leftover directory

**Found by.** Seed 64629 (edcc76df). An open file kept the old directory of a colleague's rename, so a new file with its name appeared as a copy. Editing that copy published the directory.

**Cause.** `RowTree` marked every row as unpublished whose view was empty after an action, also if it was empty before.

**Fix.** Such a directory's row stays unchanged.

**Test.** `DeleteOrderScenarioTest#editOfACopy*`.
