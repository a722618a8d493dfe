# A renamed file was missing while its move was in the backlog

**Found by.** The promise checker, in the long plan: P4, for 11 s on a restarted device.

**Symptom.** A file was renamed, and its old name used again. A returning device replaced it with the new file, and had it
under the new name only later.

**Cause.** The newest saves precede the backlog, and an install waited only 5 s for its segment's context.

**Fix.** `ContentLinks` keeps a departed file until its move or delete arrives, for at most 30 s. Behind a longer backlog the file still vanished, so that time
now starts when no segment that the writer had merged is in its first attempt to load.

**Failed attempt.** Ending the wait as soon as nothing loads: on a slow link the last reads time out and are repeated.

**Cost.** The new file waits as long as the backlog that has the move or delete. If that segment stays unreadable for 30 s, the new file
takes the name, and the renamed one is missing until its move arrives.

**Test.** `renamedFileStaysVisible*` in `InstallOrderScenarioTest` and `RenameLossScenarioTest`.
