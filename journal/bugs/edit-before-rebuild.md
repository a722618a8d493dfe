# An edit before a rebuild conflicted with its predecessor

Found by an independent tester (a model), whose soak also showed it after every lost index. A file that was saved after the loss of
the index, or after the restore of a home, and before the next start, was flagged against the version that it replaced.

**Cause.** Only a file that was newer than the rebuild got the version in `shown-v1` as its base. An older one could come from a
backup that read it before that log.

**Fix.** Three facts separate the two. A file from before the record is older than the recorded version, or is in the history, or has its
fingerprint in `former-v1`. Any other is an edit. An aborted restore leaves a newer file too, so one that is shorter than the version and
a multiple of 512 bytes still conflicts. A comparison with the version's first bytes would be exact, but needs a download, and was not built.

**Failed attempt.** The first version gave a base at unselected paths too. In simulator seed 34303 the record of an eviction was lost, and an
unrelated file then replaced the version without a flag.

**Cost.** An edit that shrinks a file to a multiple of 512 bytes while the daemon has no index is still a conflict; one that it had spooled is not.
An emptied file is a prefix of every version, so that comparison would not decide the commonest case. The expected failure is
`UnrecordedChangeScenarioTest.fileThatIsEmptiedWhileTheIndexIsMissingReplacesItsPredecessor`.

**Test.** `UnrecordedChangeScenarioTest.editAfterARestoreReplacesItsPredecessor`, `RecoveryRaceScenarioTest.editBeforeTheRebuildReplacesItsPredecessor`,
`LostChangesScenarioTest.newFileAtAnEvictedPathReplacesNothing` and `edit_after_restored_backup.py`.
