# `discard` destroyed spooled saves

**Found by:** an independent tester (a model).

**Symptom:** On a read-only device, `discard` said that the files were in `.flette/discarded`. Only the last save was; earlier
saves and those of a removed file were deleted.

**Cause:** The command dropped the spool's files without the backup that a withdrawn edit got. So did a new ignore rule.

**Fix:** Both move each save to `.flette/discarded` first. The new test also showed that a discarded file that was already absent
stayed queued forever, because no scan reports it; it is now read again.

**Cost:** Disk space for 30 days.

**Test:** `LastCopyScenarioTest.discardKeepsEverySpooledSave` and `overwrittenSpooledSaveOfAnIgnoredFileIsKept`,
`discard_drops_spooled_saves.py`.
