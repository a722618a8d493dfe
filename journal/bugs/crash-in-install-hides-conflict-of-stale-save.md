# After a stop directly after an install, a stale save in place replaces the unread version

**Found by.** An independent tester (a model), on real processes. 5f4f715c has it too.

**Symptom.** A daemon is killed or terminated within 50 ms of installing a colleague's version of a loaded `.psd` file. The editor saves in place during the stop, without a reload.
The colleague's version leaves every working copy, with no conflict. A save by a rename keeps both.

**Cause.** By reading: `LoadedDocuments` verifies its phases before the install's intent is recovered. The recovered row then has the staged file's inode, so the capture sees neither an overwrite nor another file.

**Open.** No fix was attempted. The next thing to try is `verifyPhase` after the row of a recovered intent is recorded.

**Test.** `crash_in_install_hides_conflict_of_stale_save.py`, in the group `race`.
