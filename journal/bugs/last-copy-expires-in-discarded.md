# The last copy of a file expired in `.flette/discarded`

**Found by.** A model that compared the manual's promises.

**Symptom.** I8 says that local bytes are destroyed only when they are known to be on the grid. The daemon moved bytes that the history may lack to `.flette/discarded`, and deleted them 30 days later.
On a device whose status nobody reads, that was the last copy.

**Cause.** The expiry was written for `flette discard`, and later applied to the daemon's own backups too.

**Fix.** Only the directories of a user's discard expire, since that user has asked for their removal. The others stay, with their warning.

**Cost.** From the code: they take space until the user deletes them, at most the size of the files that a long absence has outdated.

**Test.** `DiscardedFilesTest#automaticBackupNeverExpires`.
