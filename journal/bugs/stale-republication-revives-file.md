# A renamer's delayed republication revived a deleted file

**Found by:** the simulator (seed 18694 of `237013b3`).

**Symptom:** A rename won against a delete. The renamer lost its link before it had published the file again, so another device did. A
user then deleted the file, and it returned with the renamer.

**Cause:** The pending republication was dropped only if the other one was still live at the seal.

**Fix:** It is dropped when the other one's record arrives.

**Rejected:** Deciding only after the catch-up misses a device that has decided before its absence.

**Cost:** None. A device that returns through a checkpoint does not see that record.

**Test:** `ConcurrentRepublicationScenarioTest.returningRenamerDoesNotReviveAFileThatWasRepublishedAndDeleted`.
