# A save that was renamed while it waited was published under both names

**Found by.** An independent tester (a model), on real processes.

**Symptom.** On a slow link, the old name returned briefly on a colleague's disk.

**Cause.** A regression from spooling every waiting save: a read that found the old path empty queued the copy there, although the
rename was about to move it.

**Fix.** No copy is queued while its path is suspended for a rename.

**Cost.** None measured.

**Test.** `SlowLinkSaveScenarioTest.saveThatIsRenamedWhileItWaitsIsPublishedOnce`,
`regressions/load/renamed_save_is_published_twice.py`.
