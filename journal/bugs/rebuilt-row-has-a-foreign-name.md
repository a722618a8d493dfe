# A rebuilt directory published a name that it never had

**Found by.** Simulator seed 25402 on 5c8e9a4a (P6).

**Symptom.** A colleague moved `Draft` to `Archive/Final` and deleted it. A device that had lost its index and journal saved `Draft/site`, which appeared as `Final/site`.

**Cause.** The search of the history matched the local `Draft` with the KEEP of the rename, and the row took that record's link. The link's parent no longer existed.

**Fix.** A row that is matched at another path than its record's gets the lowest link, with its own name. Any live rename still wins.

**Test.** `CollectedVersionScenarioTest#rebuiltDirectoryKeepsItsNameAfterAColleaguesRenameAndDelete`.
