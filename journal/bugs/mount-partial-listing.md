# The mount listed a renamed directory before its absent files had moved

**Found by.** An independent tester (a model), with `mount_rename_returns_before_absent_files_move.py`.

**Symptom.** `mv Draft Final && mv Final OUTSIDE` copied none of 600 absent files, and then deleted them everywhere.

**Cause.** The rename waited only until the old name had no row, which is the first step of its capture.

**Fix.** `StableDirectories` answers a lookup or a listing only when no rename of the directory or an ancestor is unnoticed, suspended or half projected, and fails after
a minute. That covers renames in the working copy too. A rename that has taken effect reports no error.

**Rejected.** Waiting for the suspension of the looked-up path itself: a backup rename's old name would stay vacant for 1 s, and the save would become a new file.

**Wrong guess.** The first fix waited for the directory's own entry, which a colleague's rename makes final before its children. A listing then had 11 of 300 files.
It now waits for the last possible child, which `#listingIsWholeWhileAColleaguesRenameIsMerged` tests.

**Cost.** One `stat` on a worker per lookup of an absent path. Not measured.

**Tests.** `AbsentEntriesScenarioTest#listingWaitsForTheCaptureOfARename`; the script.
