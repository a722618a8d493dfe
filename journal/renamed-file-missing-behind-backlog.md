# A renamed file was missing while its move was in the backlog

**Found by.** The promise checker, in the long plan: P4, for 11 s on a restarted device.

**Symptom.** A file was renamed, and its old name used again. A returning device replaced it with the new file, and had it
under the new name only later.

**Cause.** The newest saves precede the backlog, and an install waited only 5 s for its segment's context.

**Fix.** `ContentLinks` keeps a departed file until its move or delete arrives, for at most 30 s.

**Cost.** The new file can wait that long. Behind a longer backlog, the renamed file is still missing until its move arrives.

**Test.** `InstallOrderScenarioTest#renamedFileStaysVisible*`.
