# An edit that 0.1.0 saved did not follow a later rename

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A colleague edits a file under 0.1.0 while a laptop is offline. After the upgrade the laptop renames the file and
returns. The new name had the replaced bytes and the old name the edit, with no conflict. Nothing was lost.

**Cause.** Records of 0.1.0 name no file, so each version is a file of its own, and the edit counts as a delete of the renamed one.

**Fix.** A later release deletes a file before it creates another at its path. So a creation that itself replaces a live file is an edit
of 0.1.0, and the renaming device moves that version instead.

The tree model lost that fix with the other reactions. The translation cannot restore it, because a state must project alike from a log and
from a checkpoint. So the queue's `LegacyEdits` adds the edit's node to the peers of the rename's KEEP, and renames that node too.

**Limit.** The evidence is in the segment. It was kept in memory at first, so a restart lost it; now the index stores it. After a checkpoint or a gap, the state equals that of a
delete and a creation, which must keep both files.

**Test.** `regressions/load/rename_against_edit_before_upgrade.py`. Its argument `checkpoint` shows the limit, as an open case.
