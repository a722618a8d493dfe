# `--delete-archived` deleted the last readable copy

**Found by.** An independent tester (a model), on real processes: `regressions/load/delete_archived_removes_last_copy.py`.

**Symptom.** With 8 of a file's 10 holders destroyed, `folder leave --delete-archived` deleted the device's copy and exited with 0.

**Cause.** It compared hashes in the archive's entry pages, which every server holds, and never read the content.

**Fix.** `ArchiveVerifier` downloads and checks each version that may equal a local file. One failure refuses the command before it changes
anything. So does a minority of servers, which may not know of the archive's release.

**Attempts.** Asking the servers' indexes would be faster, but they do not know of a corrupt block before it is read.

**Cost.** The command downloads as much as it deletes (not measured).

**Tests.** `ArchiveCommandTest.damageThatNoServerHasNoticedPreventsEveryDelete`.
