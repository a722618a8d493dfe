# The search for obsolete substitutes deleted a concurrent save

**Found by:** an independent tester (a model), on real processes. It was a regression of [that search](substitute-against-concurrent-edit.md).

**Symptom:** One user edited X. Another saved Y, saved X again and changed its mode. Only the edit remained.

**Cause:** The search compared the bytes of the edit's base, and not its save.

**Fix:** The edit must have replaced the save that the substitute keeps. After the tester's review, an edit that a delete has replaced is no evidence either. That has no test.

**Cost:** None.

**Test:** `ConcurrentRepublicationScenarioTest.revertedSaveWithAChmodConflictsWithAnEditOfTheEqualOriginal`; `obsolete_search_deletes_reverted_save.py`.
