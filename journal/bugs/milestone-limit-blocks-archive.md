# 1,000 milestones left a closed folder without an archive

Found by a model that read the manual; reproduced in a scenario.

**How it showed.** With 1,000 milestones, which any writer can create, `archive-folder` closed the folder and then failed. So did every repetition.

**Cause.** The servers counted the archive against the limit.

**Fix.** The limit exempts what the administrator signs. Servers of 045537e3 still refuse it.

**Cost.** Not measured.

**Test.** `RequestTest#limitOfMilestonesExemptsAnArchive`. A scenario with 1,000 whole milestones passed too; at 50 s it is too slow to keep.
