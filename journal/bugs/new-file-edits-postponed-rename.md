# Under invalid ignore rules, a new file was published as an edit of a moved one

**Found by.** Simulator seeds 8544 and 8613 on 039b8d41 (P2).

**Symptom.** After `mv Draft Final`, a user created `Draft/plan` again. Once the rules were corrected, the old file's conflict copy was in `Draft`, and a colleague's rename of the directory was undone for that file.

**Cause.** Invalid rules postpone a rename, so the old rows stayed in `Draft`. The new file had a row, and was captured at once as its edit. The late rename then moved that node back.

**Fix.** A save below the source of a postponed rename waits like any new file. It gets no delayed copy, which would move with the row, so of several such saves only the last is published.

**Test.** `InvalidRuleRenameScenarioTest#newFileAtTheOldPathIsNoEditOfTheMovedOne`.
