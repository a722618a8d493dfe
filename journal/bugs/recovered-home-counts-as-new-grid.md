# A home from a backup without servers counted as a new grid

**Found by.** An independent tester (a model), by reading the code.

**Symptom.** Such a home signed changes as if it had the newest membership. After `publish --merge`, they were sent unchecked, and
could displace a live folder.

**Cause.** Any home without servers was taken for the creator of the grid, and no failed server counted as a majority.

**Fix.** `recover` records that its grid is not new. A majority needs a server that answers.

**Cost.** If the grid really has no server yet, it must be created again.

**Test.** `AdminCommandTest.homeFromABackupWithoutServersIsNoNewGrid`.
