# A wrong clock deleted the discarded files at once

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A discarded edit, which no server had, was deleted seconds after the discard. The clock had been a year behind at the discard, or was a year ahead
for one start.

**Cause.** `DiscardedFiles` names each directory by the local wall clock, and `startExpiry` compares that name with the wall clock at each start and every 4
hours. It uses neither the offset of `GridClock` nor the time that has elapsed.

**Fix.** The daemon counts the hours that it has run since it first saw each directory, in `.flette/discarded-ages-v1`, and reads no wall clock. The servers' time
was rejected, because a discard can be offline. Advancing the age by at most a day per start was rejected, because a clock that is reset at each boot would still shorten it.

`MaintenanceCommandTest` expected a directory with an old name to be deleted at a start, which is the bug. It now expects it to stay, and `DiscardedFilesTest` checks the expiry.

**Cost.** A laptop that runs 8 hours a day keeps the files for 90 days. One small write per hour while any exist. Earlier releases ignore the new file.

**Tests.** `DiscardedFilesTest`, `wrong_clock_deletes_discarded_files.py`.
