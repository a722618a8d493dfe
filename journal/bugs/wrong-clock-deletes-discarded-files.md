# A wrong clock deleted the discarded files at once

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A discarded edit, which no server had, was deleted seconds after the discard. The clock had been a year behind at the discard, or was a year ahead
for one start.

**Cause.** `DiscardedFiles` names each directory by the local wall clock, and `startExpiry` compares that name with the wall clock at each start and every 4
hours. It uses neither the offset of `GridClock` nor the time that has elapsed.

**Fix.** Open.

**Tests.** `wrong_clock_deletes_discarded_files.py`.
