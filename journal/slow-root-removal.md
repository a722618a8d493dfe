# Open: a slow removal of the root, or a stalled restore, is published

Found by an independent tester (a model). A tool that removes the root at up to 100 files in 30 s deletes those files on other
devices. They stay in the history.

**Cause.** Two histories leave the same evidence. In one, `rm -r` removes a file every second and reaches `.flette` after 5
minutes. In the other, a job removes the same files at the same times, and stops. The first needs no delete, and the second needs
each within 60 s. The order of the removals is that of a directory listing in both, and an emptied directory is removed in both.
An open descriptor of the root would identify `rm`, but no file manager, and cannot be seen for another user's process. Likewise,
a restore that stalls in one file before it reaches `.flette` equals an undo beside an open document.

**Fix.** None. Holding such changes without limit stopped syncing in daily use, which is the worse bug, so they are published
after 30 s.

**Test.** Expected failures: `UnintendedDeleteScenarioTest.slowRemovalOfTheRootDeletesNothing`,
`removalOfTheRootWithLongGapsDeletesOnlyTwoFiles`,
`StalledRestoreScenarioTest.halfWrittenFileBeforeThePrivateDirectoryIsNotPublished`, the slow cases of `DeleteScripts.removeRoot`,
and `slow_root_removal.py`.
