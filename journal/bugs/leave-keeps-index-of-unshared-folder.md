# `leave --force` kept the index of an unshared folder

**Found.** By a model that read the command.

**Cause.** Folder names are encrypted, so without access the command found no folder ID for the name. The index, with all file names, and the root marker stayed.
A later join deleted both, so nothing was published from them.

**Fix.** The root marker names the folder. The daemon's settings store has the ID too, but the command does not open the stores of a running daemon.

**Limit.** The index stays if the root is gone as well.

**Test.** `FolderJoinTest.leaveDeletesTheIndexOfAnUnsharedFolder`.
