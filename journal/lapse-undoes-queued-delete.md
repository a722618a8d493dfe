# A loss of write access undid a queued delete

**Found.** By an independent tester (a model). A paused laptop deleted a file. The folder was retired, the laptop learned of that, and the
retirement was cancelled. The file returned.

**Cause.** Any delete that was unpublished during a lapse counted as made during it.

**Fix.** A delete settles only while its device may write, so a settled one stays queued, as an edit does. `discard` drops it.

**Cost.** A device that stays read-only keeps such a delete queued until `discard`, where it formerly downloaded the file again.

**Test.** `AccessLapseScenarioTest`, `retirement_undoes_queued_delete.py`.
