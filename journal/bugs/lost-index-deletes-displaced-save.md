# After a lost index, a save that a directory had displaced was deleted

**Found by** the simulator: P4, seed 24669 on f8beba9a.

**How it showed.** A queued file was committed, and became a conflict copy because a colleague had a directory of that name. The index
was lost before the acknowledgement. The rebuild deleted the file from every device.

**Cause.** The spool still had the save. A directory at the path of a spooled save counts as its user's delete, and `SpoolVerifier` made
the published version the base of that delete. Here an install had created the directory.

**Fix.** The delete does not get a version that the rebuild found as a conflict copy.

**Test.** `StaleRecoveryScenarioTest#unacknowledgedSave*`.

**Cost.** None.

Seeds 29621, 78091 and 87091 of the same sweep, on 13477fa, lacked a version because a rebuild never ended. They pass with
[that fix](unverified-delete-blocks-rebuild.md); only 87091 was traced to its wait.
