# A partial `discard` of a rename moved other files or made a conflict

**Found by.** Simulated discards of 29 combinations of queued changes and paths.

**Symptom.** After `mv draft final`, a new `final/new` and `discard draft`, the new file was published in `draft`. A new file at a discarded
rename's old name conflicted with the returning one. With an edit at the new name, the discarded rename was published after all.

**Cause.** The rename was dropped although a change outside the discarded path depended on it.

**Fix.** The discard then keeps all renames, names that change and exits with 1.

**Cost.** The user must discard that change first, or a common directory.

**Test.** `DiscardScenarioTest.keepsARenameWithALaterSaveOutsideTheRoot` and `keepsARenameWithALaterRenameOutsideTheRoot`.
