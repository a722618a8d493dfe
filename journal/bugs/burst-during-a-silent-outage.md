# Saves were not spooled while they waited for a transfer

**Found.** By an independent tester (a model). Sixty files were saved three times while the servers were silent. The first two
saves of about ten files were in no history. Scenarios then lost saves on a slow link that worked: one that was overwritten during
its upload, one that waited for a slot, and those made during the upload of the path's delete.

**Cause.** A save was copied only if the device knew that it could not write, or guessed so from a lack of progress. A lost link
is detected after about 12 s, and a slow one never.

**Fix.** The guess is gone. `SaveMonitor` finds each save that is unchanged for 1 s and still waits for a slot or an upload. A queued
one is read as usual, without a slot, so that the reconciler gives it its base. The first copy of a path is queued only if its file is
overwritten or removed, so an undisturbed upload proceeds as before.

**Failed attempt.** Copying the backlog only while the whole folder made no progress still lost 3 of 180 saves on real processes, and
had to omit new files and those whose base was not yet known.

**Cost.** A local copy, with its syncs, of every save and imported file that takes over 1 s, within the spool's budget. On a slow link every
such save is uploaded, where formerly only the newest was. `ImportScenarioTest.unsentSavesStayOnDisk` bounds memory by counting
reads, and now omits the delayed reads that have left a copy in the spool.

`bin/bench s1 s3 --seed 1 --timeout 120` on 32 cores, three alternating runs before (`db64efb6`) and after (`87ab8307`): the import took 8.6 (7.5 to 10.8) and
10.3 (9.1 to 10.5) s, with 25 and 33 CPU seconds on the writer. A save's p99 during it was 277 and 266 ms.

**Test.** `SlowLinkSaveScenarioTest`, `QueuedSaveScenarioTest.burstsOfNewFilesBeforeALostLinkIsDetectedAreKept` and
`burstsOfSavesBeforeALostLinkIsDetectedAreKept`, `burst_during_silent_outage.py`, `recreation_during_silent_outage.py`.
