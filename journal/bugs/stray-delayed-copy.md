# A delayed copy became an edit of a colleague's file

**Found by.** The simulator, in seeds 94092 and 96451 of d659c3eb.

**Symptom.** Under invalid ignore rules, a directory was renamed and a new file was saved at its old name. Later that file's bytes replaced
a colleague's file of the same name in the renamed directory, until the device published that version again.

**Cause.** The rename moved the file's delayed copy, because its change time preceded the successor's birth time, or there was none. No task
knew the copy at its new path. A colleague's file was installed there, and the next read took the copy for an overwritten save of it.

**Fix.** If the old name is used again, a copy moves only with evidence. Its inode counts first, and a copy that stays is a new file, which
replaces nothing. A moved copy's path is read at once. Any path that has a delayed copy is read before it is installed, so no copy outlasts the row that it was made from.

**Considered.** Storing the row's nodes with each copy would have needed a new field, and still have left the copy at the wrong path.

**Cost.** Two blocking `stat` calls per delayed copy in such a rename. No format change.

**Test.** `InvalidRuleRenameScenarioTest.delayedCopyOfANewFileInTheReusedNameReplacesNoColleaguesVersion`, which uses a step of the clock. The seeds themselves were not replayed.
